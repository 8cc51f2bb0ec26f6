# Bug 777: merge reads serially

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "scale".

## Symptom

The reducers of a merge waited 91% of their time at 200 ms for each request.

## Cause

A stream's buffer held decoded records, so a GET had 3.2 MB. Nothing was read during the merge, and the source column followed each read.

## Fix

Reducers [prefetch stored blocks](merge-speed.md) together with their source column. 250 MB need 3 serial requests instead of 18, and 31 nights 8 instead of 188.

## Cost

Raw records from S3 are copied once more. The buffers are in the task's memory.

## Tests

- `tests/reproductions/scale/bug_777_merge_reads_serially.py`
- `tests/datasets/test_merge_reads.py`
