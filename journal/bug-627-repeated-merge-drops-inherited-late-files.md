# Bug 627: repeated merge drops inherited late files

State: open

Class: wrong answer

Cause: Warnings that a merge inherits

Known issue: Repeating the `sort` of a merge drops its inherited late files from the report.

Found in release 2.0 by the model tester "input".

## Tests

- `tests/reproductions/input/bug_627_repeated_merge_drops_inherited_late_files.py`
