# Bug 808: standby that cannot take over is healthy

State: open

Class: broken promise

Cause: Alerts

Known issue: A standby whose `--cluster-id` differs from the state's answers `/healthz` with 200 and logs no warning, but cannot take over.

Found in release 2.0 by the model tester "operator".

## Cause

`StateLog::read_new_segments` (`src/state_log/state_log.cc`) discards the error of that check. By reading, the read errors of `LogDriver::watch_leader` do not reach `report_error` either.

## Tests

- `tests/reproductions/operator/bug_808_standby_that_cannot_take_over_is_healthy.py`
