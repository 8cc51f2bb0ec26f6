# Bug 551: alerts outlive acknowledge and expire

State: open

Class: broken promise

Cause: Completeness of a dataset's partitions

Known issue: After a refused or failed night is acknowledged or expired, its alert keeps firing.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_551_alerts_outlive_acknowledge_and_expire.py`
