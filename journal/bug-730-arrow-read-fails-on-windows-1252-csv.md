# Bug 730: Arrow read fails on Windows 1252 CSV

State: open

Class: broken promise

Cause: Arrow readers in Python

Known issue: One Windows-1252 value, which the sync accepts, fails Arrow reads of the whole dataset without naming a file.

Found in release 2.0 by the model tester "user".

## Tests

- `tests/reproductions/user/bug_730_arrow_read_fails_on_windows_1252_csv.py`
