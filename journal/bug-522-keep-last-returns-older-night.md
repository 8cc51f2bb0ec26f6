# Bug 522: keep last returns older night

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "design".

## Symptom

With `{-month}`, `--keep last` in a read or an export returns September's record instead of October's.

## Cause

Readers merged partitions in bytewise order of name.

## Fix

`OutputSelection` and `select_partitions` use the order of the keys.

## Cost

Equal sort keys of a dataset with unpadded names change their order at its first sync, which records the keys.

## Tests

- `tests/reproductions/design/bug_522_keep_last_returns_older_night.py`
- `test_partitions_are_listed_by_the_value_of_their_keys`
