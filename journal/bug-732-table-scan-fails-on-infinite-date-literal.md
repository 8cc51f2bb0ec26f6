# Bug 732: table scan fails on infinite date literal

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "specs".

## Symptom

A DuckDB filter with the date `'infinity'` fails the scan with `OverflowError`.

## Cause

Literals were converted outside the `try` that skips those of other columns.

## Fix

Each is converted inside it.

## Cost

None.

## Tests

- `tests/reproductions/specs/bug_732_table_scan_fails_on_infinite_date_literal.py`
