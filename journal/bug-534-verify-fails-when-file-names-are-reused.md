# Bug 534: verify fails when file names are reused

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "user".

## Symptom

If a depot reuses its file name in an undated input, `verify` fails every earlier night, for which the runbook deletes the only copy.

## Cause

The verifier reread each source URL, although a later night had reused it.

## Fix

A source in an input that belongs to a later partition is read only while it has its recorded version.

## Cost

One request for each such source.

## Tests

- `tests/reproductions/user/bug_534_verify_fails_when_file_names_are_reused.py`
- `test_earlier_partition_takes_nothing_from_a_reused_input`
