# Bug 589: late CSV with other columns replaces failed job

State: fixed

Class: loss

Found in release 2.0 by the model tester "history".

## Symptom

One late CSV file with other columns whose name sorts first discards a failed or prepared job's work, is then published alone under `--max-bad-files`, or gets the repeated command refused.

## Cause

Each submission took the columns from its first file, and the columns are part of the job's identity.

## Fix

The first file gives the columns unless other columns have more files and more bytes in a sample of 16, also in a new job. If a new job would still have other columns while the job's own files keep theirs, the listing has the job's format and a refusal: the file is late, or the command is refused and the work stays.

## Cost

Up to 17 header reads in each listing. With `--max-bad-files`, a new job omits an exceptional first file where it omitted all others.

## Tests

- `tests/reproductions/history/bug_589_late_csv_with_other_columns_replaces_failed_job.py`
- `tests/reproductions/history/bug_589_late_csv_with_other_columns_refuses_repeat.py`
- `tests/faults/test_continued_jobs.py`
