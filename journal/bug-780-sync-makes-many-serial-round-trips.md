# Bug 780: sync makes many serial round trips

State: open

Class: broken promise

Cause: Round trips to the store

Known issue: A `dataset sync` makes about 200 serial round trips to the store against 40 for `submit`, and opens the dataset's log eight times.

Found in release 2.0 by the model tester "scale".

## Tests

- `tests/reproductions/scale/bug_780_count_serial_round_trips.py`
