# Bug 744: verify fails for swapped files of release 1.0

State: open

Class: wrong answer

Cause: Verification

Known issue: If two sources of an adopted 1.0 output swap their contents, the sync succeeds but `verify` fails.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_744_verify_fails_for_swapped_files_of_release_1_0.py`
