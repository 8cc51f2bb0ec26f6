# Bug 822: plain sync lowers priority of urgent job

State: open

Class: broken promise

Cause: Repeated and continued jobs

Known issue: A sync without `--priority` that attaches to an urgent job lowers its priority to 0.

Found in release 2.0 by the model tester "core".

## Cause

`scheduler/jobs/job_admission.cc` takes the attaching request's priority, even the default.

## Tests

- `tests/reproductions/history/bug_822_plain_sync_lowers_priority_of_urgent_job.py`
