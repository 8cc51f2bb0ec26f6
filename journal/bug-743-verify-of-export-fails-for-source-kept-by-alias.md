# Bug 743: verify of export fails for source kept by alias

State: open

Class: wrong answer

Cause: Verification

Known issue: `verify EXPORT --input` fails a correct export once a corrected source stays through its alias.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_743_verify_of_export_fails_for_source_kept_by_alias.py`
