# Bug 607: indented lines have only null keys

State: open

Class: wrong answer

Cause: Absent keys

Known issue: Indented lines, such as those of `uniq -c`, have only null keys, so they stay unsorted with status 0, and `--unique` keeps one.

Found in release 2.0 by the model tester "public".

## Tests

- `tests/reproductions/public/bug_607_indented_lines_have_only_null_keys.py`
