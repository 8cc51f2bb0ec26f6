# Bug 652: small workers fail job that fits large worker

State: open

Class: broken promise

Cause: Size limit of text records

Known issue: In a mixed cluster, the small workers fail a job as `plan_impossible` although its records fit the large one.

Found in release 2.0 by the model tester "core-leads".

## Tests

- `tests/reproductions/core-leads/bug_652_small_workers_fail_job_that_fits_large_worker.py`
