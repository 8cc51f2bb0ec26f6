# Bug 604: merge by glob omits unfinished output

State: open

Class: wrong answer

Cause: Merges by a glob

Known issue: A merge by a glob that spells the outputs' name lacks an output whose job is unfinished, with status 0 and no notice.

Found in release 2.0 by the model tester "input".

## Tests

- `tests/reproductions/input/bug_604_merge_by_glob_omits_unfinished_output.py`
