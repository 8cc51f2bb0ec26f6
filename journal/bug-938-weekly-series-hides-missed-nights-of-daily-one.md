# Bug 938: weekly series hides missed nights of daily one

State: fixed

Class: wrong answer

Found by a model tester of the fixes. It is what the fix leaves of [bug 543](bug-543-undelivered-night-is-reported-nowhere.md).

## Symptom

The `--expected-interval 168h` of a weekly series also applies to a daily one in the same root,
whose undelivered nights are then reported nowhere and pass `--strict`.

## Cause

`make_gap_changes` in `sync/partition_gaps.cc` takes the interval of every series from the dataset's one setting.

## Fix

A sync's `--expected-interval` is recorded for its series. `dataset init` still sets that of all.

## Cost

The log's settings have two more optional members. The overdue alert still has one interval for each
root.

## Tests

- `tests/reproductions/dataset-leads/bug_938_weekly_series_hides_missed_nights_of_daily_one.py`
