# Bug 549: night of acknowledged files is complete

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

A night whose files were all removed and acknowledged is `complete`, although it has no output and cannot be read.

## Cause

`describe_problems` took acknowledged entries for an account of the absent output.

## Fix

A live partition without an output whose entries are all acknowledged is `given_up`. Readers warn until a delivery or `--allow-empty` commits an output. It raises no alert and no status 4. A sync no longer commits an empty output for a night whose files are all pending, which passed as complete once they were acknowledged.

## Cost

`--strict` fails for it until then.

## Tests

- `tests/reproductions/dataset-leads/bug_549_night_of_acknowledged_files_is_complete.py`
- `test_night_of_acknowledged_files_is_given_up_until_it_is_declared_empty` in `tests/datasets/test_dataset_selection.py`
