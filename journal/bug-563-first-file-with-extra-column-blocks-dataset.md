# Bug 563: first file with extra column blocks dataset

State: open

Class: broken promise

Cause: Checks before a dataset's commit

Known issue: An odd first CSV file fixes the dataset's columns, so all good files stay omitted even after its correction or withdrawal.

Found in release 2.0 by the model testers "user" and "public".

## Tests

- `tests/reproductions/user/bug_563_first_file_with_extra_column_blocks_dataset.py`
