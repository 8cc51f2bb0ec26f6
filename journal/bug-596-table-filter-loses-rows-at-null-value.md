# Bug 596: table filter loses rows at null value

State: open

Class: wrong answer

Cause: Filters in Python

Known issue: A DuckDB filter on an `int` key returns no rows if a bound is spelled like `--null`, such as `> 0` with `--null 0`.

Found in release 2.0 by the model testers "design", "specs" and "clients".

## Tests

- `tests/reproductions/design/bug_596_table_filter_loses_rows_at_null_value.py`
- `tests/reproductions/clients/bug_596_duckdb_filter_on_null_marker_loses_rows.py`
