# Bug 563: first file with extra column blocks dataset

State: fixed

Class: broken promise

Found in release 2.0 by the model testers "user" and "public".

## Symptom

An odd first CSV file fixes the dataset's columns, so all good files stay omitted even after its correction or withdrawal.

## Cause

Every output passed on its columns, even without a live record.

## Fix

A partition without live records constrains none. Its next output, if it has another format, supersedes the earlier ones, and a read leaves out such a partition if it cannot be merged. So a withdrawal of the stray file and a sync repair the dataset.

## Cost

None.

## Tests

- `tests/reproductions/user/bug_563_first_file_with_extra_column_blocks_dataset.py`
- `test_withdrawn_file_fixes_no_columns` in `tests/datasets/test_dataset_formats.py`
