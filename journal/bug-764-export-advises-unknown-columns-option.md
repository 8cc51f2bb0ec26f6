# Bug 764: export advises unknown columns option

State: open

Class: broken promise

Cause: Messages

Known issue: If the nights' `--columns` differ, `dataset export` drops all columns and advises an option that it lacks.

Found in release 2.0 by the model tester "user".

## Tests

- `tests/reproductions/user/bug_764_export_advises_unknown_columns_option.py`
