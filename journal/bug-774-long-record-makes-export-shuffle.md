# Bug 774: long record makes export shuffle

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "scale".

## Symptom

One record of 140 KB turned an export's merge into a sort of all input.

## Cause

A search needed a record to start in each block, and read at most two. So an output with a row above 128 KiB was mapped.

## Fix

A search walks the block index back to a record's start and forward to its end, in a workspace that grows with `max_row_bytes`. The plan decides by memory alone: a stream needs eight of its longest rows.

## Cost

A search task of such a job takes a slot of the plan's size.

## Tests

- `tests/reproductions/scale/bug_774_long_record_makes_export_shuffle.py`
- `test_text_outputs_with_rows_of_several_blocks` in `tests/integration/test_merge.py`
