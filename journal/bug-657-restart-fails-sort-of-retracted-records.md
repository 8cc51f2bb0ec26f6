# Bug 657: restart fails sort of retracted records

State: open

Class: broken promise

Cause: Size of input with retractions

Known issue: A coordinator restart or a suspension after the seal fails a sort or an export of a corrected dataset with a false `verification_failed`, and it starts again from zero.

Found in release 2.0 by the model tester "datapath".

## Tests

- `tests/reproductions/datapath/bug_657_restart_fails_sort_of_retracted_records.py`
