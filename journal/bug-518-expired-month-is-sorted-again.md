# Bug 518: expired month is sorted again

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "operator".

## Symptom

`dataset init --expired` has no effect if the root has no night left or the key is spelled differently, so a resent file of that month is sorted again with status 0.

## Cause

The expired output got a guessed series, and the nights another.

## Fix

Every series recognizes the content of `--expired` outputs (`PartitionView::shares_sources`).

## Cost

None.

## Tests

- `tests/reproductions/operator/bug_518_expired_month_is_sorted_again.py`
