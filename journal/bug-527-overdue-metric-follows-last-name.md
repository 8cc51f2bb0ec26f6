# Bug 527: overdue metric follows last name

State: open

Class: broken promise

Cause: Series and order of partitions

Known issue: If a partition's name sorts after the nights, the metric of the newest partition stops, and the critical overdue alert would fire for good.

Found in release 2.0 by the model tester "operator".

## Tests

- `tests/reproductions/operator/bug_527_overdue_metric_follows_last_name.py`
