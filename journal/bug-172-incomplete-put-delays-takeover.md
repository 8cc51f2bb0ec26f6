# Bug 172: on MinIO, a leader that pauses inside a log PUT delays the takeover

State: open

Known issue: With `--state` on MinIO, a leader that pauses between the header and the body of a log PUT delays the standby's takeover to about 30 s; nothing is lost, and clients need a `--connect-timeout` above that.

Found by the model tester "mounts" (find 10), on ac3678a. 2b3457f has it too.

## Symptom

A leader was stopped with `SIGSTOP`. Its standby took over after 30 s instead of 3 s.

## Cause

Inferred from outside: MinIO locks the key of a conditional PUT while it waits for the body, until its timeout. The standby needs the same segment number. In the test, a standby that started during the lock sent its first PUT only after about 30 s, so its reads of the log wait too.

## Fix

None was attempted. The shared segment number is what fences the old leader, so the standby cannot use another one.

## Tests

`test_incomplete_put_of_a_paused_leader_does_not_delay_the_takeover` is the expected failure. It passes if the header is not forwarded.
