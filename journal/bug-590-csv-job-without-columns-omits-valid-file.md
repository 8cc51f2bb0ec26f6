# Bug 590: CSV job without columns omits valid file

State: open

Class: wrong answer

Cause: Columns of a CSV job

Known issue: A CSV job whose only file is empty at the submission keeps zero columns, and omits the file once it is complete.

Found in release 2.0 by the model tester "history".

## Tests

- `tests/reproductions/history/bug_590_csv_job_without_columns_omits_valid_file.py`
