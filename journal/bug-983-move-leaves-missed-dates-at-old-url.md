# Bug 983: move leaves missed dates at old url

State: fixed

Class: broken promise

Found by a model tester of the fixes as a lead, and reproduced by the test below.

## Symptom

After `move-input`, the entry of a missed date still has the old URL, and a sync without `--input` looks for its files there.

## Cause

`has_input` in `dataset/input_declarations.cc` checks only a partition's recorded inputs, and one that no command has named has none.

## Fix

It checks the URLs of `missed` entries too.

## Cost

None.

## Tests

- `test_missed_date_follows_a_move_of_the_input` in `tests/datasets/test_dataset_series.py`
