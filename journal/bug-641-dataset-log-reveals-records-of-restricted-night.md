# Bug 641: dataset log reveals records of restricted night

State: open

Class: security

Cause: Records quoted in errors

Known issue: A malformed record of a restricted night is quoted in the dataset's log, where every user can read it, even after `expire` and `vacuum`.

Found in release 2.0 by the model tester "guards".

## Tests

- `tests/reproductions/guards/bug_641_dataset_log_reveals_records_of_restricted_night.py`
