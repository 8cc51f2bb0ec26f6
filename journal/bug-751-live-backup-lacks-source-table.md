# Bug 751: live backup lacks source table

State: open

Class: broken promise

Cause: Backups of a dataset

Known issue: A backup that is copied during a commit can lack a source table or an output, so its syncs or reads fail, and the manual gives no safe order.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_751_live_backup_lacks_source_table.py`
- `tests/reproductions/dataset-leads/bug_751_live_backup_lacks_compacted_output.py`
