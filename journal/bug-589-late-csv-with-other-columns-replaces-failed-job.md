# Bug 589: late CSV with other columns replaces failed job

State: open

Class: loss

Cause: Columns of a CSV job

Known issue: One late CSV file with other columns whose name sorts first discards a failed or prepared job's work, is then published alone under `--max-bad-files`, or gets the repeated command refused.

Found in release 2.0 by the model tester "history".

## Tests

- `tests/reproductions/history/bug_589_late_csv_with_other_columns_replaces_failed_job.py`
- `tests/reproductions/history/bug_589_late_csv_with_other_columns_refuses_repeat.py`
