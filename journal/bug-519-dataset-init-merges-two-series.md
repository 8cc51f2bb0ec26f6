# Bug 519: dataset init merges two series

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "operator".

## Symptom

`dataset init` joins two series whose names differ only in digits or whose keys are equal, and every new night of the second has 0 records.

## Cause

The adoption compared names without any digits, then joined equal keys, and a sync trusted the result.

## Fix

`assign_series` removes only dates from names, and does not join two groups with the same records for one date. If a series still has two commands, the second moves its partitions out when it records their keys. See [the decision](partition-keys-and-series.md).

## Cost

None.

## Tests

- `tests/reproductions/operator/bug_519_dataset_init_merges_two_series.py`
