# Bug 550: refused night raises no alert

State: open

Class: broken promise

Cause: Completeness of a dataset's partitions

Known issue: A night that is refused for having no files raises no alert, as it did in 1.3.

Found in release 2.0 by the model tester "operator".

## Tests

- `tests/reproductions/operator/bug_550_refused_night_raises_no_alert.py`
