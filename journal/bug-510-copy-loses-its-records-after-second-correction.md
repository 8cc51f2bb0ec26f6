# Bug 510: copy loses its records after second correction

State: open

Class: loss

Cause: Copies of a source

Known issue: If one of two equal files is corrected twice, the untouched one loses all its records with status 0.

Found in release 2.0 by the model tester "datasets".

## Tests

- `tests/reproductions/datasets/bug_510_copy_loses_its_records_after_second_correction.py`
