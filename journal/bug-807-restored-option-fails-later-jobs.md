# Bug 807: restored option fails later jobs

State: open

Class: broken promise

Cause: Restored coordinator state

Known issue: `--restored` acts at every start, so a supervisor's restart with that option fails the jobs that were submitted after the restore.

Found in release 2.0 by the model tester "operator".

## Cause

`src/coordinator/coordinator_loop.cc` clears the flag only in memory, and nothing in the state records that the restore was handled.

## Tests

- `tests/reproductions/operator/bug_807_restored_option_fails_later_jobs.py`
