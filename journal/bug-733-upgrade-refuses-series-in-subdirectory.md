# Bug 733: upgrade refuses series in subdirectory

State: open

Class: broken promise

Cause: Adoption

Known issue: After the upgrade, a nightly series in a subdirectory of another is refused every night, and so are reads of its glob.

Found in release 2.0 by the model tester "operator".

## Tests

- `tests/reproductions/operator/bug_733_upgrade_refuses_series_in_subdirectory.py`
