# Bug 550: refused night raises no alert

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "operator".

## Symptom

A night that is refused for having no files raises no alert, as it did in 1.3.

## Cause

The command refused the night without a submission or a log entry.

## Fix

The nightly command records its night before it refuses it, so the night is `missed` and counts in `dataset_incomplete_partitions`.

## Cost

None.

## Tests

- `tests/reproductions/operator/bug_550_refused_night_raises_no_alert.py`
