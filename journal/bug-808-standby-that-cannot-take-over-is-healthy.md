# Bug 808: standby that cannot take over is healthy

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "operator".

## Symptom

A standby whose `--cluster-id` differs from the state's answered `/healthz` with 200 and logged no warning, but could not take over.

## Cause

`StateLog::read_new_segments` discarded the error of that check, and a standby's read errors were only logged.

## Fix

Each poll sets `LogProgress::standby_error` to either error. It is logged, and shown by `/healthz`, the status API and `state_log_blocked`. Clients are not warned, since the leader may be healthy.

## Cost

None.

## Tests

- `tests/reproductions/operator/bug_808_standby_that_cannot_take_over_is_healthy.py`
