# Bug 628: merge reports repaired file as omitted

State: open

Class: wrong answer

Cause: Warnings that a merge inherits

Known issue: The advised merge of an output and its repaired file still lists that file as omitted, so `read --strict` and `verify` fail for good.

Found in release 2.0 by the model tester "input".

## Tests

- `tests/reproductions/input/bug_628_merge_reports_repaired_file_as_omitted.py`
