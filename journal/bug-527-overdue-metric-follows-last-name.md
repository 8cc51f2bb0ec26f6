# Bug 527: overdue metric follows last name

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "operator".

[Bug 970](bug-970-current-series-hides-overdue-one.md) has the remainder.

## Symptom

If a partition's name sorts after the nights, the metric of the newest partition stops, and the critical overdue alert would fire for good.

## Cause

The monitor took the last name.

## Fix

It takes the last date, or without dates the latest first commit.

## Cost

Of two series in one root, the one with the newest date hides that the other is overdue.

## Tests

- `tests/reproductions/operator/bug_527_overdue_metric_follows_last_name.py`
