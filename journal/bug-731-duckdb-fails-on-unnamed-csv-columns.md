# Bug 731: DuckDB fails on unnamed CSV columns

State: open

Class: broken promise

Cause: Arrow readers in Python

Known issue: The DuckDB recipe fails on CSV with two unnamed or equally named columns, even if the query uses neither.

Found in release 2.0 by the model tester "user".

## Tests

- `tests/reproductions/user/bug_731_duckdb_fails_on_unnamed_csv_columns.py`
