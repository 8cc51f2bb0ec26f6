# Bug 970: current series hides overdue one

State: fixed

Class: wrong answer

A model reviewer listed it as the remainder of [bug 527](bug-527-overdue-metric-follows-last-name.md). The test below reproduced it.

## Symptom

If one root has two series, the one with the newest date hides from `RangesortPartitionOverdue` that the other is overdue.

## Cause

The metrics described the root's last date and its last declared interval.

## Fix

They describe the series whose next date is due first, with its own interval. A label for each series was rejected, since it would change the metrics that existing rules and dashboards join.

## Cost

A series that has ended raises the alert until its last partition expires, or its interval is raised.

## Tests

- `test_series_that_is_due_first_decides_until_it_expires` in `tests/datasets/test_dataset_monitoring.py`
