# Bug 801: a restore that no worker survives publishes a cancelled job

State: open

Class: wrong answer

Cause: Restored coordinator state

Known issue: If a state is restored without `--restored` and every worker was restarted too, a standalone job that was cancelled after the backup is published.

This is what remains of bug 594, found by the developer who fixed it.

## Cause

Workers keep the cancellations in memory. Without them, the state and the output are byte for byte
those of a coordinator that has crashed with a queued job, which must run.

## What is left to try

Workers could store the cancellations in scratch, at one `fsync` each. That would cover restarted
workers, but no new ones.

## Tests

- `test_restore_that_no_worker_survives_publishes_no_cancelled_job`
