# Bug 595: cancel confirms published job

State: open

Class: wrong answer

Cause: Restored coordinator state

Known issue: After a restore and one failed read of the manifest, `cancel` exits with 0 for a job that is published.

Found in release 2.0 by the model tester "core-leads".

## Tests

- `tests/reproductions/core-leads/bug_595_cancel_confirms_published_job.py`
