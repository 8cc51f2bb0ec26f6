# Bug 592: restored state publishes cancelled job

State: open

Class: wrong answer

Cause: Restored coordinator state

Known issue: `coordinator --restored` reports the backup's running job as failed but publishes it, although it was cancelled after the backup.

Found in release 2.0 by the model tester "history".

## Tests

- `tests/reproductions/history/bug_592_restored_state_publishes_cancelled_job.py`
