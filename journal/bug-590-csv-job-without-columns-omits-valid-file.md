# Bug 590: CSV job without columns omits valid file

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "history".

## Symptom

A CSV job whose only file is empty at the submission keeps zero columns, and omits the file once it is complete.

## Cause

A job's own listings kept its format, even one without columns.

## Fix

Each listing infers the format again, and the job takes it with the files.

## Cost

None.

## Tests

- `tests/reproductions/history/bug_590_csv_job_without_columns_omits_valid_file.py`
- `test_job_without_columns_takes_those_of_a_later_file` in `tests/faults/test_continued_jobs.py`
