# Bug 725: valid CSV is bad after 100 bad files

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "limits".

## Symptom

If the first 100 CSV files are bad, the job has zero columns, and every valid file is bad too.

## Cause

The search for columns stopped after 100 bad files, and the job had none.

## Fix

It continues to the last file, with 16 reads at a time.

## Cost

If all files are bad, the submission reads each header.

## Tests

- `tests/reproductions/limits/bug_725_valid_csv_is_bad_after_100_bad_files.py`
