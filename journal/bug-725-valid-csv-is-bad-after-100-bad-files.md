# Bug 725: valid CSV is bad after 100 bad files

State: open

Class: broken promise

Cause: Columns of a CSV job

Known issue: If the first 100 CSV files are bad, the job has zero columns, and every valid file is bad too.

Found in release 2.0 by the model tester "limits".

## Tests

- `tests/reproductions/limits/bug_725_valid_csv_is_bad_after_100_bad_files.py`
