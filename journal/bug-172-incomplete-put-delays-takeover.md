# Bug 172: on MinIO, a leader that pauses inside a log PUT delays the takeover

State: continued

What release 2.0 left of it is [bug 678](bug-678-cut-log-put-stalls-takeover.md).

In detail: with `--state` on MinIO, a log PUT that arrives only in part delays the standby's takeover to about 30 s. That takes a network cut between its packets, or a pause during a segment that exceeds the socket's buffer or one TLS record. Nothing is lost, and clients need a `--connect-timeout` above that.

Found by the model tester "mounts" (find 10), on ac3678a. 2b3457f has it too.

## Symptom

A leader was stopped with `SIGSTOP`. Its standby took over after 30 s instead of 3 s.

## Cause

Inferred from outside: MinIO locks the key of a conditional PUT while it waits for the body, until its timeout. The standby needs the same segment number. In the test, a standby that started during the lock sent its first PUT only after about 30 s, so its reads of the log wait too.

## Fix

The HTTP client sent the header and the body by two system calls. It now sends a body of up to 1 MiB with its header, so a pause cannot separate them unless the socket's buffer is full, or TLS needs a second record of 16 KiB. A lease has 65 bytes.

The rest has no fix in a client. The shared segment number is what fences the old leader, so the standby cannot use another one, and only the store can end its lock. While it is held, "the body will arrive, and the leader confirms its records" and "the body never arrives" look the same to the standby, which must follow that segment in the first case and replace it in the second.

## Cost

One copy of each small body, and one system call less.

## Tests

`test_header_and_body_of_a_segment_are_sent_by_one_system_call` fails on e733443. `test_incomplete_put_of_a_paused_leader_does_not_delay_the_takeover` remains the expected failure: its proxy splits the request, as does that of the original script.
