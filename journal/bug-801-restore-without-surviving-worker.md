# Bug 801: a restore that no worker survives publishes a cancelled job

State: open

Class: wrong answer

Cause: Restored coordinator state

Known issue: If a state is restored without `--restored` and every worker was restarted too, or a new worker finishes the job before an old one connects, a standalone job that was cancelled after the backup is published.

This is what remains of bug 594, found by the developer who fixed it.

## Cause

Workers keep the cancellations in memory. Without them, the state and the output are byte for byte
those of a coordinator that has crashed with a queued job, which must run.

## What is left to try

Workers could store the cancellations in scratch, at one `fsync` each. That would cover restarted
workers, but no new ones.

## Independent review

Refuted. The histories are equal only because `cancel` records nothing outside the state. Left to try: it also writes a marker with the job's id and submission time beside the staging directory, and the publisher reads that. The output's storage is not restored with the state, so this covers new workers too. The marker would need a retention.

## Later attempt

The marker was examined and not built. Every standalone job would read it before its publication, which adds a request to the critical path, and `cancel` would need the output's storage to be available before it could confirm.

## Tests

- `test_restore_that_no_worker_survives_publishes_no_cancelled_job`
