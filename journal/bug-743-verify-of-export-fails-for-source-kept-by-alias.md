# Bug 743: verify of export fails for source kept by alias

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

`verify EXPORT --input` fails a correct export once a corrected source stays through its alias.

## Cause

An export's sources stay in the dataset's tables, so the verifier knew none, and skipped every alias.

## Fix

It reads those tables, so one file counts for each source.

## Cost

It reads the tables of the exported partitions.

## Tests

- `tests/reproductions/dataset-leads/bug_743_verify_of_export_fails_for_source_kept_by_alias.py`
