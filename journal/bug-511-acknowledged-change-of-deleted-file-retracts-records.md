# Bug 511: acknowledged change of deleted file retracts records

State: open

Class: loss

Cause: Copies of a source

Known issue: If a source's last holder is overwritten, deleted and acknowledged, any later sync with `--changed-files replace` retracts the records with status 0.

Found in release 2.0 by the model tester "datasets".

## Tests

- `tests/reproductions/datasets/bug_511_acknowledged_change_of_deleted_file_retracts_records.py`
