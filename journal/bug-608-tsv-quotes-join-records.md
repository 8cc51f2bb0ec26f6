# Bug 608: TSV quotes join records

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "public".

## Symptom

Two quotes in TSV without quoting join all lines between them into one record with status 0, and
`--unique` then drops their keys.

## Cause

TSV has the quoting of CSV, so a ditto mark opens a field that a later inch mark closes.

## Fix

A record of several lines, each with exactly the header's number of tabs, makes its file a bad one.
It is a bad file and no bad record, so readers and `verify` need no such rule, and outputs of
earlier releases stay readable. CSV has no such rule: with two columns, one comma in a note's second
line would meet it.

## Cost

One search of each record that has several lines. `--include` overrides.

## Tests

- `tests/reproductions/public/bug_608_tsv_quotes_join_records.py`
- `test_ambiguous_file_is_refused_with_advice_that_works`
- `test_similar_ordinary_file_is_sorted`
