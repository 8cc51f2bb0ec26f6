# Bug 662: discard runs waits for running job

State: open

Class: hang

Cause: Draining workers

Known issue: `drain --discard-runs` of the last worker waits without limit if the runs belong to the running job.

Found in release 2.0 by the model tester "history".

## Tests

- `tests/reproductions/history/bug_662_discard_runs_waits_for_running_job.py`
