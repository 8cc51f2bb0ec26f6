# Bug 930: failed nightly moves start of dataset

State: open

Class: wrong answer

Cause: Partition identity

Known issue: After a nightly command for a date before the dataset's first night has failed for lack of files, the next one sorts all later input that precedes the dataset, even if it was left out by an expiry.

Found by a model tester of the fixes. Release 2.0 does not have it: the fix of bug 557 caused it.

## Cause

`record_declarations` in `sync/declarations.cc` creates the partition of a nightly command before it has found any file, and without `precedes_start`. `CandidateFinder::add_recorded_partitions` in `sync/partition_candidates.cc` takes it for the dataset's first key. The nights after it then no longer precede the start, although another system may have billed them.

## Tests

- `tests/reproductions/dataset-leads/bug_930_failed_nightly_moves_start_of_dataset.py`
