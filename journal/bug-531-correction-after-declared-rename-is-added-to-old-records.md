# Bug 531: correction after declared rename is added to old records

State: open

Class: wrong answer

Cause: Assignment of files to partitions

Known issue: After a declared rename of a partition's directory, a correction there is added to the old records with status 0.

Found in release 2.0 by the model tester "datasets".

## Tests

- `tests/reproductions/datasets/bug_531_correction_after_declared_rename_is_added_to_old_records.py`
