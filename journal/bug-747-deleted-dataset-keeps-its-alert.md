# Bug 747: deleted dataset keeps its alert

State: open

Class: broken promise

Cause: Alerts

Known issue: A deleted dataset keeps its alert for seven days after its last job, and only the alert manager can silence it.

Found in release 2.0 by the model tester "page".

The rows of an unreadable dataset are no longer shown. The alert stays: a deleted root and one beneath a lost mount look the same to the coordinator, and a command that dismisses it would be a new feature.

## Tests

- `test_deleted_dataset_raises_no_alert` in `tests/known_bugs/test_known_monitoring.py`
