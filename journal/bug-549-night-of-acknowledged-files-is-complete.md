# Bug 549: night of acknowledged files is complete

State: open

Class: broken promise

Cause: Completeness of a dataset's partitions

Known issue: A night whose files were all removed and acknowledged is `complete`, although it has no output and cannot be read.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_549_night_of_acknowledged_files_is_complete.py`
