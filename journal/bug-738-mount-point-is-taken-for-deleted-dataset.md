# Bug 738: mount point is taken for deleted dataset

State: open

Class: broken promise

Cause: Aborted dataset transactions

Known issue: A file server's non-empty mount point is taken for a deleted dataset, and the cancelled job's transaction stays open until the next sync.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Tests

- `test_mount_point_with_a_file_is_no_deletion_of_the_dataset` in `tests/known_bugs/test_known_transactions.py`
