# Bug 688: failed job loses runs early

State: open

Class: broken promise

Cause: Repeated work

Known issue: A failed job loses its runs before `--retain-failed` if another job needs the scratch.

It is what release 2.0 left of [bug 161](bug-161-failed-urgent-job-keeps-scratch.md), as a model tester's review of the journal found.

## Tests

- `test_failed_job_keeps_its_runs_while_another_needs_the_scratch` in `tests/known_bugs/test_known_lost_runs.py`
