# Bug 970: current series hides overdue one

State: open

Class: wrong answer

Cause: Monitoring of datasets

Known issue: If one root has two series, the one with the newest date hides from `RangesortPartitionOverdue` that the other is overdue.

A model reviewer listed it as the remainder of [bug 527](bug-527-overdue-metric-follows-last-name.md). No fix was attempted.

## What is left to try

Export the timestamp once for each series.

## Tests

- `test_current_series_does_not_hide_an_overdue_one` in `tests/known_bugs/test_known_monitoring.py`
