# Bug 625: repeat without max bad files reports success

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

A command without `--max-bad-files` reports a finished job that omitted a file with status 0 and a warning, while a new job exits with 2.

## Cause

Only a running job was compared with the options by which it accepts more input.

## Fix

The table's one predicate serves both. A finished job is judged by what it accepted: omitted files, rejected records, included or overlapping files, files without a checksum, or no records.

## Cost

Such a repeat exits with 2 instead of 0.

## Tests

- `tests/reproductions/dataset-leads/bug_625_repeat_without_max_bad_files_reports_success.py`
- `tests/faults/test_continued_jobs.py`
