# Bug 561: dataset accepts other columns

State: open

Class: broken promise

Cause: Checks before a dataset's commit

Known issue: A night with another key or `--null` is committed with status 0, and reads and exports of the root are then refused.

Found in release 2.0 by the model testers "design" and "user".

## Tests

- `tests/reproductions/design/bug_561_dataset_accepts_other_columns.py`
- `tests/reproductions/user/bug_561_night_with_other_key_breaks_root_reads.py`
