# Bug 617: batches add null rows after two carriage returns

State: open

Class: wrong answer

Cause: Arrow readers in Python

Known issue: For a CSV file of one column with CR CR LF, `read_batches` adds a null row after each record.

Found in release 2.0 by the model testers "public", "specs" and "clients".

## Tests

- `tests/reproductions/specs/bug_617_batches_add_null_rows_after_two_carriage_returns.py`
- `tests/reproductions/clients/bug_617_csv_double_cr_adds_arrow_rows.py`
