# Bug 666: drain refuses live worker after restart

State: open

Class: broken promise

Cause: Draining workers

Known issue: Just after a coordinator restart, `drain` of a live worker exits with 2 and does nothing.

Found in release 2.0 by the model tester "core-leads".

## Tests

- `tests/reproductions/core-leads/bug_666_drain_refuses_live_worker_after_restart.py`
