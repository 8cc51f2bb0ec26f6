# Bug 981: allow-empty publishes short night

State: fixed

Class: wrong answer

Found by a model tester of the fixes as a lead, and reproduced by the test below.

## Symptom

`--partition GLOB --allow-empty` ends the recorded `--expect-records` of a night that lacks some of its files, and publishes it with status 0.

## Cause

`merge_requests` drops the count for any named partition, before its input is listed.

## Fix

The log keeps the count until the commit. The plan waives it only if the listing has no records to sort, and the job then expects 0, so that a file that arrives meanwhile is refused.

## Cost

A short night needs `--expect-records N`, which its printed step has.

## Tests

- `test_command_that_names_the_partition_changes_its_count` in `tests/datasets/test_dataset_declarations.py`
