# Bug 756: submit exits 1 for prepared job after restore

State: open

Class: broken promise

Cause: Restored coordinator state

Known issue: After a restore, a waiting `submit` whose job is prepared or absent in the backup exits with 1, in the first case without an error.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Tests

- `tests/reproductions/known/bug_756_submit_exits_1_for_prepared_job_after_restore.py`
