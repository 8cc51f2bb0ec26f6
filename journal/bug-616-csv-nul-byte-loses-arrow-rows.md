# Bug 616: CSV NUL byte loses Arrow rows

State: open

Class: wrong answer

Cause: Arrow readers in Python

Known issue: NUL bytes in quoted CSV values make `read_batches` and `open_table` lose rows without an error.

Found in release 2.0 by the model tester "clients".

## Tests

- `tests/reproductions/clients/bug_616_csv_nul_byte_loses_arrow_rows.py`
