# Bug 541: expire of a month ends days of other months

State: fixed

Class: loss

Found in release 2.0 by the model tester "guards".

## Symptom

In a layout of `{month}/{day}`, `expire --partition 01` ends January and also the first day of every other month, with status 0.

## Cause

`matches_partition` took a pattern for a leading directory and for a last component at once.

## Fix

`check_partition_glob` refuses a pattern that matches one partition in the first way and another only in the second, and prints both whole paths.

## Cost

Such a command needs the whole path.

## Tests

- `tests/reproductions/guards/bug_541_expire_of_a_month_ends_days_of_other_months.py`
- `test_pattern_with_two_meanings_needs_the_whole_path` in `tests/datasets/test_dataset_selection.py`
