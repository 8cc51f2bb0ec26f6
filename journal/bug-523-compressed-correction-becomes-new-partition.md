# Bug 523: compressed correction becomes new partition

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

With one file for each night, a correction that arrives as `NAME.gz` becomes another partition, and both contents stay with status 0.

## Cause

`{partition}` bound the compression extension, so the file had a new key.

## Fix

A new key that differs from another only by `.gz` or `.zst` is that partition's input. A refusal was the first plan, but it would stop every sync after an operator compresses old nights in place.

## Cost

None.

## Tests

- `tests/reproductions/dataset-leads/bug_523_compressed_correction_becomes_new_partition.py`
- `test_file_that_is_a_partition_may_be_compressed_and_corrected`
