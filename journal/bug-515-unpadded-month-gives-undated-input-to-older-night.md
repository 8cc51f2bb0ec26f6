# Bug 515: unpadded month gives undated input to older night

State: fixed

Class: loss

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

With `{-month}` and an undated input, a correction of October's file retracts September's with status 0, and October keeps both contents.

## Cause

`find_foreign_inputs` and the withdrawal each took the last name for the newest partition.

## Fix

Both ask `InputOwners`, which orders by the recorded date, or else by the first commit. See [the decision](partition-keys-and-series.md).

## Cost

None.

## Tests

- `tests/reproductions/dataset-leads/bug_515_unpadded_month_gives_undated_input_to_older_night.py`
- `input_owner_test.cc`
