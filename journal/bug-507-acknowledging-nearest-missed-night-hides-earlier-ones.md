# Bug 507: acknowledging nearest missed night hides earlier ones

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads". It is what release 2.0 left of [bug 231](bug-231-night-before-the-first.md).

## Symptom

Of several missed nights before the first partition only the nearest is reported, and acknowledging or expiring it hides all earlier ones.

## Cause

`drop_earlier_candidates` counted any recorded partition before the first as the nearest, also an acknowledged one.

## Fix

An acknowledged night no longer counts, so the next sync reports the one before it. An expiry still decides for all earlier nights, because years of input that another system has billed need one step and not a thousand; the entry says so.

## Cost

One acknowledgement for each earlier night.

## Tests

- `tests/reproductions/dataset-leads/bug_507_acknowledging_nearest_missed_night_hides_earlier_ones.py`
- `test_nearest_night_before_the_first_is_missed_until_the_operator_decides`
