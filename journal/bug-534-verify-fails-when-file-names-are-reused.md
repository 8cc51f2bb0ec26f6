# Bug 534: verify fails when file names are reused

State: open

Class: wrong answer

Cause: Assignment of files to partitions

Known issue: If a depot reuses its file name in an undated input, `verify` fails every earlier night, for which the runbook deletes the only copy.

Found in release 2.0 by the model tester "user".

## Tests

- `tests/reproductions/user/bug_534_verify_fails_when_file_names_are_reused.py`
