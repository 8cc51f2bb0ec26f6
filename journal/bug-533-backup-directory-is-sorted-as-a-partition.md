# Bug 533: backup directory is sorted as a partition

State: open

Class: wrong answer

Cause: Assignment of files to partitions

Known issue: `{partition}` sorts a backup directory such as `2027-03-01.bak`, so replaced records stay with status 0.

Found in release 2.0 by the model tester "datasets".

## Tests

- `tests/reproductions/datasets/bug_533_backup_directory_is_sorted_as_a_partition.py`
