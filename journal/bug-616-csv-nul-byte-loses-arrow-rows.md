# Bug 616: CSV NUL byte loses Arrow rows

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "clients".

## Symptom

NUL bytes in quoted CSV values make `read_batches` and `open_table` lose rows without an error.

## Cause

Arrow's CSV parser can miss a quote that follows a NUL byte.

## Fix

A batch with NUL bytes is parsed with those escaped, and they are restored afterwards. Every batch
must have as many rows as records, or the read raises.

## Cost

One search of each batch; two more passes for a batch with NUL bytes.

## Tests

- `tests/reproductions/clients/bug_616_csv_nul_byte_loses_arrow_rows.py`
- `test_arrow_has_the_rows_of_read`
