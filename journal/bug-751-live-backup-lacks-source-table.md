# Bug 751: live backup lacks source table

State: open

Class: broken promise

Cause: Backups of a dataset

Known issue: A backup that is copied during a commit, and not in the manual's order, can lack a source table or an output, so its syncs or reads fail.

Found in release 2.0 by the model tester "dataset-leads".

## Attempts

The manual now gives the order. No writer can make a copy in another order whole, since it does not know of the copy. Both cases fail with an error that names the missing file.

## Tests

- `tests/reproductions/dataset-leads/bug_751_live_backup_lacks_source_table.py`
- `tests/reproductions/dataset-leads/bug_751_live_backup_lacks_compacted_output.py`
