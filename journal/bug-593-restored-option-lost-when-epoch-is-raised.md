# Bug 593: restored option lost when epoch is raised

State: open

Class: wrong answer

Cause: Restored coordinator state

Known issue: `--restored` has no effect if a worker's first message raises the epoch, and cancelled jobs are published.

Found in release 2.0 by the model tester "history".

## Tests

- `tests/reproductions/history/bug_593_restored_option_lost_when_epoch_is_raised.py`
