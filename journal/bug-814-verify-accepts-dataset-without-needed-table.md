# Bug 814: verify accepts dataset without needed table

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "operator".

## Cause

`verify_dataset` (`src/tools/dataset_verifier.cc`) reads only the tables of the selected partitions.

## Symptom

`verify` accepts a dataset that lacks an expired night's source table, although the next night's job then fails.

## Cause

The verifier read only the tables of the selected outputs.

## Fix

If the selection has every live partition, it reads each table of the dataset with its indexes.

## Cost

One more read of each table.

## Tests

- `tests/reproductions/operator/bug_814_verify_accepts_dataset_without_needed_table.py`
