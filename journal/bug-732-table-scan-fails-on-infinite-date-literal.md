# Bug 732: table scan fails on infinite date literal

State: open

Class: broken promise

Cause: Filters in Python

Known issue: A DuckDB filter with the date `'infinity'` fails the scan with `OverflowError`.

Found in release 2.0 by the model tester "specs".

## Tests

- `tests/reproductions/specs/bug_732_table_scan_fails_on_infinite_date_literal.py`
