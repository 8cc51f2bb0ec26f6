# Bug 731: DuckDB fails on unnamed CSV columns

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "user".

## Symptom

The DuckDB recipe fails on CSV with two unnamed or equally named columns, even if the query uses
neither.

## Cause

Arrow's scanner selects columns by name.

## Fix

`open_table` gives a repeated name a suffix such as `_1`.

## Cost

None.

## Tests

- `tests/reproductions/user/bug_731_duckdb_fails_on_unnamed_csv_columns.py`
