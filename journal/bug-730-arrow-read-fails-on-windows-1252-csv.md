# Bug 730: Arrow read fails on Windows 1252 CSV

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "user".

## Symptom

One Windows-1252 value, which the sync accepts, fails Arrow reads of the whole dataset without
naming a file.

## Cause

Every column was converted to a checked string.

## Fix

Bytes that are not UTF-8 become `\xHH`, as in fixed-width text and in headers. In the first key
field that would change the order on which seeks rely, so the error names the column, the value and
the `column_types` that reads it.

## Cost

A batch with such bytes is parsed twice, and the affected columns are decoded in Python.

## Tests

- `tests/reproductions/user/bug_730_arrow_read_fails_on_windows_1252_csv.py`
- `test_arrow_has_the_rows_of_read`
- `test_first_key_that_is_not_utf8_names_a_type_that_reads_it`
