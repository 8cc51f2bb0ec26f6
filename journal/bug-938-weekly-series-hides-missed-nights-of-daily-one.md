# Bug 938: weekly series hides missed nights of daily one

State: open

Class: wrong answer

Cause: Partition identity

Known issue: The `--expected-interval 168h` of a weekly series also applies to a daily one in the same root, whose undelivered nights are then reported nowhere and pass `--strict`.

Found by a model tester of the fixes. It is what the fix leaves of [bug 543](bug-543-undelivered-night-is-reported-nowhere.md).

## Cause

`make_gap_changes` in `sync/partition_gaps.cc` takes the interval of every series from the dataset's one setting.

## Tests

- `tests/reproductions/dataset-leads/bug_938_weekly_series_hides_missed_nights_of_daily_one.py`
