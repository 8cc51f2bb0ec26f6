# Bug 744: verify fails for swapped files of release 1.0

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

If two sources of an adopted 1.0 output swap their contents, the sync succeeds but `verify` fails.

## Cause

A listed file of release 1.0 has no digest, so the verifier did not notice its later row.

## Fix

It compares the source table's row, which has the digest from the adoption.

## Cost

None.

## Tests

- `tests/reproductions/dataset-leads/bug_744_verify_fails_for_swapped_files_of_release_1_0.py`
