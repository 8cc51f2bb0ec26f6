# Bug 719: touch during read raises data loss

State: open

Class: broken promise

Cause: Refusal of valid input

Known issue: `touch` on an intact range file fails a running read with "file changed".

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_719_touch_during_read_raises_data_loss.py`
