# Bug 766: find outputs returns absent root

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "clients".

## Symptom

`find_outputs` returns a root that does not exist instead of raising `FileNotFoundError`, as 1.3 did.

## Cause

`--match-only` checked nothing for a URL that is no glob.

## Fix

It reads the manifest of a named output.

## Cost

One read.

## Tests

- `tests/reproductions/clients/bug_766_find_outputs_returns_absent_root.py`
- `test_warnings_and_errors_have_their_documented_types` in `tests/datasets/test_dataset_read_python.py`
