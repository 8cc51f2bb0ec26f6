# Bug 726: queued CSV preparation refuses its command

State: open

Class: broken promise

Cause: Columns of a CSV job

Known issue: While a CSV preparation that found no file is queued, the next `--prepare` and the final command are refused.

Found in release 2.0 by the model tester "history".

## Tests

- `tests/reproductions/history/bug_726_queued_csv_preparation_refuses_its_command.py`
