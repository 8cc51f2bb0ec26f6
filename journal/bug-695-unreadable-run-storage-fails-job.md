# Bug 695: unreadable run storage fails job

State: open

Class: broken promise

Cause: Run storage

Known issue: Run storage that accepts writes but refuses reads fails a job for which scratch suffices.

Found in release 2.0 by the model tester "history".

## Tests

- `tests/reproductions/history/bug_695_unreadable_run_storage_fails_job.py`
