# Bug 745: first status after idle period is stale

State: open

Class: wrong answer

Cause: Alerts

Known issue: The first `/api/status` after an idle period has the nights of the previous request, under the present time.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_745_first_status_after_idle_period_is_stale.py`
