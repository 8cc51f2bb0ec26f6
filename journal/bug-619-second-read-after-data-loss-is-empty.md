# Bug 619: second read after data loss is empty

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

After a `DataLossError`, a second `read_all()` on the same reader returns an empty table.

## Cause

A generator that has raised ends normally at the next call.

## Fix

The reader's iterator repeats the exception.

## Cost

None.

## Tests

- `tests/reproductions/dataset-leads/bug_619_second_read_after_data_loss_is_empty.py`
