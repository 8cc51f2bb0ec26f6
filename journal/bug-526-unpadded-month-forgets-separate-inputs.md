# Bug 526: unpadded month forgets separate inputs

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

With `{-month}`, two inputs that September named together are `ambiguous` in October, with status 4.

## Cause

`InputDirectories` stopped at the first name after the partition's own.

## Fix

It takes the partitions that `compare_partitions` puts before it.

## Cost

None.

## Tests

- `tests/reproductions/dataset-leads/bug_526_unpadded_month_forgets_separate_inputs.py`
