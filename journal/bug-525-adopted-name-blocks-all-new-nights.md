# Bug 525: adopted name blocks all new nights

State: fixed

Class: broken promise

Found in release 2.0 by the model testers "operator" and "dataset-leads".

## Symptom

If an adopted name sorts after the new nights, as `claims` or an unpadded September does, sync reports those nights as `missed` instead of sorting them.

## Cause

One `last_adopted_partition` for all series was compared bytewise.

## Fix

Each adopted partition is marked, and a night is held back only before an adopted member of its own series whose key differs only in digits. The first fix compared all keys without a date, and the ledger test found that a new `east` then waited behind an adopted `north`.

## Cost

None.

## Tests

- `tests/reproductions/operator/bug_525_adopted_name_blocks_all_new_nights.py`
- `tests/reproductions/dataset-leads/bug_525_unpadded_month_blocks_october_after_adoption.py`
- `test_only_a_lower_number_than_an_adopted_one_waits_to_be_named`
