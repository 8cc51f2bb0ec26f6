# Bug 930: failed nightly moves start of dataset

State: fixed

Class: wrong answer

Found by a model tester of the fixes. Release 2.0 does not have it: the fix of bug 557 caused it.

## Symptom

After a nightly command for a date before the dataset's first night has failed for lack of files,
the next one sorts all later input that precedes the dataset, even if it was left out by an expiry.

## Cause

`record_declarations` in `sync/declarations.cc` creates the partition of a nightly command before it has found any file, and without `precedes_start`. `CandidateFinder::add_recorded_partitions` in `sync/partition_candidates.cc` takes it for the dataset's first key. The nights after it then no longer precede the start, although another system may have billed them.

## Fix

A partition that has never had a file (`has_had_files`) decides nothing about others. The start is
the first date that has had one, is adopted, or was the series' first nightly command.

## Cost

None.

## Tests

- `tests/reproductions/dataset-leads/bug_930_failed_nightly_moves_start_of_dataset.py`
