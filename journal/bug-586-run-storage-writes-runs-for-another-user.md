# Bug 586: run storage writes runs for another user

State: open

Class: security

Cause: Ownership of run storage

Known issue: If another user creates the job's directory in run storage, runs are written there with mode 0644, and that user reads them.

Found in release 2.0 by the model tester "guards".

## Tests

- `tests/reproductions/guards/bug_586_run_storage_writes_runs_for_another_user.py`
