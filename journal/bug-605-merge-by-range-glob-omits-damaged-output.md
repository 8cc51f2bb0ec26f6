# Bug 605: merge by range glob omits damaged output

State: open

Class: wrong answer

Cause: Merges by a glob

Known issue: A merge of `sorted/*/part-*` lacks an output that has lost all its range files, with status 0.

Found in release 2.0 by the model tester "input".

## Tests

- `tests/reproductions/input/bug_605_merge_by_range_glob_omits_damaged_output.py`
