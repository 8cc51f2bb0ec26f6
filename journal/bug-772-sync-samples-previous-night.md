# Bug 772: sync samples previous night

State: open

Class: broken promise

Cause: Requests for each range

Known issue: Each night's seal reads every range of the previous night while all workers idle, a projected 6.6 minutes at 40 TB.

Found in release 2.0 by the model tester "scale".

## Tests

- `tests/reproductions/scale/bug_772_sync_samples_previous_night.py`
