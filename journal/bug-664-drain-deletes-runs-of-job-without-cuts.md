# Bug 664: drain deletes runs of job without cuts

State: open

Class: broken promise

Cause: Draining workers

Known issue: A drain deletes the prepared runs of a job that has no plan or no cuts at that moment, and all its maps run again.

Found in release 2.0 by the model tester "history".

## Tests

- `tests/reproductions/history/bug_664_drain_deletes_runs_of_job_without_cuts.py`
