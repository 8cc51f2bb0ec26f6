# Bug 734: dataset init adopts backup instead of night

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "operator".

## Symptom

`dataset init` adopts a backup whose name sorts first instead of its night, and every nightly command then exits with 2.

## Cause

The first name of a copied output stood for it.

## Fix

The copy stays whose name is like the most others, or else the shortest.

## Cost

None.

## Tests

- `tests/reproductions/operator/bug_734_dataset_init_adopts_backup_instead_of_night.py`
