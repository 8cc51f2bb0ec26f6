# Bug 677: submit waits for failed job

State: open

Class: hang

Cause: Coordinator's state log

Known issue: While the state log is unwritable, `submit` keeps waiting for a job that has failed.

It is what release 2.0 left of [bug 79](bug-079-unreadable-log-segment.md), as a model tester's review of the journal found.

## Tests

- `test_submit_ends_with_its_failed_job_while_the_log_is_unwritable` in `tests/known_bugs/test_known_coordinator.py`
