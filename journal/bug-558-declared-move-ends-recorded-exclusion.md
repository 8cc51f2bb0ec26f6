# Bug 558: declared move ends recorded exclusion

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "datasets".

## Symptom

After `dataset move-input`, a file that was excluded by its path is sorted into its old night with status 0.

## Cause

A move translated the recorded inputs, but not the patterns.

## Fix

`move-input` adds a pattern below the new URL for each one that has depended on components of the old URL.

## Cost

None.

## Tests

- `tests/reproductions/datasets/bug_558_declared_move_ends_recorded_exclusion.py`
- `test_exclusion_follows_a_declared_move` in `tests/datasets/test_dataset_declarations.py`
