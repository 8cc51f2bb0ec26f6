# Bug 509: withdrawal of a night removes another nights file

State: fixed

Class: loss

Found in release 2.0 by the model tester "user".

## Symptom

Withdrawing a night that holds a resent copy removes the original's records from an earlier night, with status 0.

## Cause

A withdrawal took the source of any matching row, wherever that source was.

## Fix

Only a source's original withdraws it. A copy is refused by name, and skipped below a directory.

## Cost

A script that withdraws through a copy gets status 2, and the command to run instead.

## Tests

- `tests/reproductions/user/bug_509_withdrawal_of_a_night_removes_another_nights_file.py`
- `test_copy_names_its_content_in_a_restoration_but_not_in_a_withdrawal`
