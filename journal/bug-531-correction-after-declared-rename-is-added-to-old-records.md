# Bug 531: correction after declared rename is added to old records

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "datasets".

## Symptom

After a declared rename of a partition's directory, a correction there is added to the old records with status 0.

## Cause

The new name of the directory was a new key.

## Fix

The target of a declared move stays the input of the partition that has recorded it.

## Cost

None.

## Tests

- `tests/reproductions/datasets/bug_531_correction_after_declared_rename_is_added_to_old_records.py`
