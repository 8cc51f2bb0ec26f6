# Bug 617: batches add null rows after two carriage returns

State: fixed

Class: wrong answer

Found in release 2.0 by the model testers "public", "specs" and "clients".

## Symptom

For a CSV file of one column with CR CR LF, `read_batches` adds a null row after each record.

## Cause

Arrow takes CR CR LF for two line ends.

## Fix

Such terminators become LF before the parse. Every batch must have as many rows as records, or the
read raises.

## Cost

One search of each batch.

## Tests

- `tests/reproductions/specs/bug_617_batches_add_null_rows_after_two_carriage_returns.py`
- `tests/reproductions/clients/bug_617_csv_double_cr_adds_arrow_rows.py`
- `test_arrow_has_the_rows_of_read`
