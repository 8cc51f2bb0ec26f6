# Bug 681: unknown commit blocks later partitions

State: open

Class: hang

Cause: Blocked partitions

Known issue: While one night is in `commit_unknown`, the dataset's later partitions are not sorted.

It is what release 2.0 left of [bug 185](bug-185-decided-night-blocked-by-copy.md), as a model tester's review of the journal found.

## Tests

- `test_unknown_commit_does_not_block_an_unrelated_night` in `tests/known_bugs/test_known_transactions.py`
