# Bug 814: verify accepts dataset without needed table

State: open

Class: broken promise

Cause: Verification

Known issue: `verify` accepts a dataset that lacks an expired night's source table, although the next night's job then fails.

Found in release 2.0 by the model tester "operator".

## Cause

`verify_dataset` (`src/tools/dataset_verifier.cc`) reads only the tables of the selected partitions.

## Tests

- `tests/reproductions/operator/bug_814_verify_accepts_dataset_without_needed_table.py`
