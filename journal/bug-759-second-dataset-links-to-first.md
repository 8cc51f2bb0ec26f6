# Bug 759: second dataset links to first

State: open

Class: broken promise

Cause: Status page

Known issue: With two datasets, the second's link scrolls to the first.

Found in release 2.0 by the model tester "page".

## Tests

- `test_alert_links_to_its_own_dataset` in `tests/known_bugs/test_known_monitoring.py`
