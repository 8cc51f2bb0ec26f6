# Bug 726: queued CSV preparation refuses its command

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "history".

## Symptom

While a CSV preparation that found no file is queued, the next `--prepare` and the final command are refused.

## Cause

Only a stopped job could be replaced by one with other columns, and having none counted as other columns.

## Fix

A job without columns has no runs that depend on them, so it continues with those of the submission.

## Cost

None.

## Tests

- `tests/reproductions/history/bug_726_queued_csv_preparation_refuses_its_command.py`
