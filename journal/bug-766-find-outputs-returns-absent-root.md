# Bug 766: find outputs returns absent root

State: open

Class: broken promise

Cause: Arguments and settings

Known issue: `find_outputs` returns a root that does not exist instead of raising `FileNotFoundError`, as 1.3 did.

Found in release 2.0 by the model tester "clients".

## Tests

- `tests/reproductions/clients/bug_766_find_outputs_returns_absent_root.py`
