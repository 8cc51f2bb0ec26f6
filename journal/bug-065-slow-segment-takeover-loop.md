# Bug 65: a slow log segment causes takeovers without end

State: open

Known issue: If one state log write takes over 3 s, as a large `--input-list` can on a slow store, the leader and the standby replace each other, and the job is never accepted. Stop the standby until it is, or name directories with `--input`.

Found by the model tester "coordinator" (find 11), on 2b3457f.

## Symptom

A first record of 12 MB at about 2 MB/s gave 14 takeovers in 80 s. Without a standby, the job succeeded.

## Cause

A leader writes no lease during a segment, and `LogDriver::watch_leader` (`src/state_log/log_driver.cc`) waits 3 s. `LogDriver::measure_write` extends that timeout only after slow writes that succeeded, which a fenced write never does.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_coordinator.py`: `test_segment_that_takes_longer_than_the_takeover_timeout_is_written`. It covers S3, not a slow POSIX mount.
