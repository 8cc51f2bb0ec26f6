# Bug 797: missed night is sorted into padded month

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "ledger-finds".

## Symptom

The nightly command of 1 October sorts a missed 30 September into `month=09` beside `month=9`, and a strict read of September lacks it with status 0.

## Cause

The template took its padding from the command's own month.

## Fix

A new partition is padded as most names of its series are.

## Cost

None.

## Tests

- `tests/reproductions/ledger-finds/bug_797_missed_night_is_sorted_into_padded_month.py`
- `test_new_partition_is_padded_as_its_series`
