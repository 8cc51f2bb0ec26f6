# Bug 596: table filter loses rows at null value

State: fixed

Class: wrong answer

Found in release 2.0 by the model testers "design", "specs" and "clients".

## Symptom

A DuckDB filter on an `int` key returns no rows if a bound is spelled like `--null`, such as `> 0`
with `--null 0`.

## Cause

Only strings were compared with the text of `--null`, and computed bounds were not checked at all.

## Fix

Every key and bound passes `KeyColumn.is_key` as the text that the program gets, and is dropped
otherwise.

## Cost

A filter whose bound spells null scans from the start or to the end.

## Tests

- `tests/reproductions/design/bug_596_table_filter_loses_rows_at_null_value.py`
- `tests/reproductions/clients/bug_596_duckdb_filter_on_null_marker_loses_rows.py`
- `test_every_seek_in_csv_equals_a_full_scan`
