# Bug 679: slow log write hides leader

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "scale".

## Symptom

If writes of the state log took over 3 s, clients reported that a live leader "does not respond", and `wait` exited with 3 for a finished job.

## Cause

A session's first request waits for a log write, which shows that the coordinator still leads. It got no interim replies meanwhile. The client gave up after 3 s and reconnected, which restarted the wait. Workers' queries gave up after 2 s.

## Fix

Such a request is pending like any other, and gets interim replies. A client with one address keeps its connection after a reply that may be stale. A worker waits for the final reply, or leaves its leader for a coordinator whose interim reply has a higher epoch.

The job still waits for slow writes at its plan, seal and commit: see [waiting-for-the-log](waiting-for-the-log.md).

## Cost

A client that first asks a leader which is cut off from storage moves on after 5 s instead of 3 s.

## Tests

- `test_leader_whose_log_write_is_late_responds_to_a_new_session`
- `tests/reproductions/scale/bug_679_slow_log_write_hides_leader.py`
- `tests/reproductions/scale/bug_679_steady_log_latency_fails_wait.py`
