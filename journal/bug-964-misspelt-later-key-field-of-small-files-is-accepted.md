# Bug 964: misspelt later key field of small files is accepted

State: open

Class: wrong answer

Cause: Text keys

Known issue: In a dataset whose JSON files all have under 100 records, a misspelt key field after the first is null in every record without a warning, and `--unique` then drops distinct records.

A model reviewer listed it as the remainder of [bug 606](bug-606-mistyped-json-key-collapses-unique-export.md). No fix was attempted.

## What is left to try

Add up the records of a job's files, and refuse the first output of a series if none has the field.

## Tests

The expected failure is in `tests/known_bugs/test_known_silent_omissions.py`.
