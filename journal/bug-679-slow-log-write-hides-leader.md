# Bug 679: slow log write hides leader

State: open

Class: broken promise

Cause: Coordinator's state log

Known issue: If writes of the state log take over 3 s, clients report a live leader as dead, and `wait` exits with 3 for a finished job.

Found in release 2.0 by the model tester "scale".

## Tests

- `tests/reproductions/scale/bug_679_slow_log_write_hides_leader.py`
- `tests/reproductions/scale/bug_679_steady_log_latency_fails_wait.py`
