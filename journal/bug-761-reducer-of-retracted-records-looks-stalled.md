# Bug 761: reducer of retracted records looks stalled

State: open

Class: broken promise

Cause: Messages

Known issue: A reducer that skips retracted records for over a minute is reported as stalled.

Found in release 2.0 by the model tester "core-leads".

## Tests

- `tests/reproductions/core-leads/bug_761_reducer_of_retracted_records_looks_stalled.py`
