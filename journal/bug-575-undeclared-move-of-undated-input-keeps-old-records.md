# Bug 575: undeclared move of undated input keeps old records

State: fixed

Class: wrong answer

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

[Bug 962](bug-962-correction-that-moves-between-first-inputs-is-added.md) has the remainder.

## Symptom

A file that moves between undated inputs without a declaration and is corrected stays in both contents, with status 0.

## Cause

All inputs without a placeholder that a partition started with counted as separate depots.

## Fix

One that joins an input of earlier partitions may be its new path, as an added template may. Other content under the same name is then `ambiguous`. Two directories that the dataset's first command names, and the URLs of an `--input-list`, still count as depots: a migration and two depots leave the same files.

## Cost

A new depot with equal names needs `separate-inputs` once.

## Tests

- `tests/reproductions/known/bug_575_undeclared_move_of_undated_input_keeps_old_records.py`
