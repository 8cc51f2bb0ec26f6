# Bug 508: verify fails for acknowledged change

State: open

Class: wrong answer

Cause: Acknowledgements and pending files

Known issue: After a `changed` file is acknowledged, `verify` fails the correct output and names no file.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_508_verify_fails_for_acknowledged_change.py`
