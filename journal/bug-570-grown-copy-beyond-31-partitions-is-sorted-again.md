# Bug 570: grown copy beyond 31 partitions is sorted again

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.

[Bug 961](bug-961-distant-copy-with-other-ends-is-sorted-twice.md) has the remainder.

## Symptom

A grown or cut copy of a source that is over 31 partitions away is sorted again with status 0.

## Cause

Reading the digests of all partitions for each late file would be too slow, so only 31 were compared.

## Fix

Each table beyond those gets an index with the checksums of each source's 16 first and last records. A source that shares one with a new file is compared in full. A checksum that over 8 distant sources share is a header, and is ignored. A distant copy that has changed at both ends is still not found.

## Cost

A sync with new files reads 16 bytes for each distant source, beside the 8 of the checksum index. The first such sync of an old dataset reads each distant table once, and writes `sources/ID.ends`.

## Tests

- `tests/reproductions/dataset-leads/bug_570_grown_copy_beyond_31_partitions_is_sorted_again.py`
- `test_cut_copy_of_a_distant_partition_is_pending` in `tests/datasets/test_dataset_verdicts.py`
