# Bug 567: reordering correction is ignored by keep last

State: open

Class: wrong answer

Cause: Corrections

Known issue: A correction that only reorders records is ignored, so `--keep last` returns the former last one.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_567_reordering_correction_is_ignored_by_keep_last.py`
