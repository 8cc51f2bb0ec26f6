# Bug 608: TSV quotes join records

State: open

Class: wrong answer

Cause: Boundaries of text records

Known issue: Two quotes in TSV without quoting join all lines between them into one record with status 0, and `--unique` then drops their keys.

Found in release 2.0 by the model tester "public".

## Tests

- `tests/reproductions/public/bug_608_tsv_quotes_join_records.py`
