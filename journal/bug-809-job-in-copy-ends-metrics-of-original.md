# Bug 809: job in copy ends metrics of original

State: open

Class: broken promise

Cause: Alerts

Known issue: One job in a copy of a dataset ends the original's metrics and alerts until the original's next job.

Found in release 2.0 by the model tester "operator".

## Cause

`src/proto/submission_history.cc` takes an equal `dataset_id` at another URL for a move.

## Tests

- `tests/reproductions/operator/bug_809_job_in_copy_ends_metrics_of_original.py`
