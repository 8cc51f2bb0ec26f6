# Bug 761: reducer of retracted records looks stalled

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "core-leads".

## Symptom

A reducer that skipped retracted records for over a minute was reported as stalled.

## Cause

Only written records counted as progress, although the range's size includes retracted ones.

## Fix

A stream adds the retracted records to the task's progress, which also lets an abort end it.

## Cost

None.

## Tests

- `tests/reproductions/core-leads/bug_761_reducer_of_retracted_records_looks_stalled.py`
- `test_skipping_retracted_records_is_progress` in `tests/datasets/test_merge_reads.py`
