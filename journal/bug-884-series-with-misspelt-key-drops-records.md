# Bug 884: series with misspelt key drops records

State: open

Class: wrong answer

Cause: Earlier releases

Known issue: If release 2.0 started a series of JSON files with a misspelt key field after the first, later syncs accept that key, and `--unique` drops distinct records with status 0.

It is the remainder of [bug 964](bug-964-misspelt-later-key-field-of-small-files-is-accepted.md), as a model reviewer found.

## Symptom

A new night of 99 distinct records is sorted with status 0, and `read --unique --strict` returns one of them.

## Why it is open

Only the first job of a series checks that some record has each key field. The log does not say whether a field was ever seen, so a later job cannot tell a misspelt field from an optional one that its own files lack. No fix was attempted.

## Tests

The expected failure is `tests/reproductions/late-fixes/bug_884_series_with_misspelt_key_drops_records.py`.
