# Bug 595: cancel confirms published job

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "core-leads".

## Symptom

After a restore and one failed read of the manifest, `cancel` exits with 0 for a job that is
published.

## Cause

Only the cleanup looked for the manifest, and its failure released the reply.

## Fix

A cancellation reads the manifest after it has stopped the publishers. An error refuses the
cancellation, and a manifest of the job makes it exit with 1, whatever becomes of the cleanup.

## Cost

One read for each `cancel`. A job whose output has an unreadable manifest cannot be cancelled until
that is repaired or deleted.

## Tests

- `tests/reproductions/core-leads/bug_595_cancel_confirms_published_job.py`
- `test_cancel_does_not_take_an_unreadable_manifest_for_absent`
