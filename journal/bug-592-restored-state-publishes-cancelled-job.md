# Bug 592: restored state publishes cancelled job

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "history".

## Symptom

`coordinator --restored` reports the backup's running job as failed but publishes it, although it
was cancelled after the backup.

## Cause

The dispatcher created the first job's execution before the registry failed the restored jobs, and
that left the execution in place.

## Fix

The registry fails them in its constructor, before a dispatcher exists.

## Cost

None.

## Tests

- `tests/reproductions/history/bug_592_restored_state_publishes_cancelled_job.py`
