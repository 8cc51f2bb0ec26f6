# Bug 513: withdrawal of copy leaves its corrected records

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "datasets".

## Symptom

Withdrawing a copy whose original in another night was corrected exits with 0 and says that the dataset has none of its records, while nearly all stay.

## Cause

The check for a corrected original saw only the rows of one partition.

## Fix

A copy withdraws nothing, and naming one is refused. That holds too for a copy whose source release 2.0 has replaced.

## Cost

None beyond bug 509's.

## Tests

- `tests/reproductions/datasets/bug_513_withdrawal_of_copy_leaves_its_corrected_records.py`
