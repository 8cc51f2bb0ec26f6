# Bug 543: undelivered night is reported nowhere

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

A night that was never delivered leaves no trace once the next is sorted, and the month passes `--strict`.

## Cause

A date without a directory was no candidate, so nothing recorded it.

## Fix

After its jobs, a sync adds a `missed` partition for each expected date between two others (`make_gap_changes`). See [the decision](partition-keys-and-series.md).

## Cost

A feed that skips dates gets exit status 4 until it declares `--expected-interval` or passes `--allow-empty`. A command that is killed after its commit leaves the gap to the next one.

## Tests

- `tests/reproductions/dataset-leads/bug_543_undelivered_night_is_reported_nowhere.py`
- `test_dates_without_a_delivery_are_missed_until_they_are_allowed_to_be_empty`, `test_weekly_feed_misses_only_its_own_dates`
