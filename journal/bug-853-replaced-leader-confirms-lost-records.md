# Bug 853: replaced leader confirms lost records

State: fixed

Class: loss

Found in release 2.0 by the model developer who measured [the loss of a store server](lost-store-server.md).

## Symptom

The leader's host is cut off, with its MinIO server, while a PUT of the log waits there. A standby takes over. When the link returns, the old leader confirms a submission that no coordinator knows afterwards.

## Cause

The server regains its locks before its read quorum, and then ignores `If-None-Match`: 5 of 120 waiting PUTs replaced an object after a cut of 40 s, with MinIO's default timeouts. The PUT replaces the successor's epoch segment. A replay restores that segment from the next one's checksum, so it drops the records that the old leader has confirmed.

## Fix

On S3, an append that took over 2 s counts only after `StateLog::confirm_slow_append`. That writes the next segment, whose checksum decides the replay, and lists the log, since a successor may have compacted that number. Only one of the two coordinators can win it, and the successor confirms nothing before it. A listing alone would miss a successor that has written only its epoch segment.

A faster append cannot contain a standby's takeover, or the loss and return of a quorum. The PUTs of a dataset's log and of a manifest remain bug 968.

## Cost

One lease and one listing after each slow append.

## Tests

- `test_leader_whose_put_replaces_its_successors_segment_accepts_no_job`
- `SlowAppendThatReplacesAnEpochSegmentIsConfirmedOnlyIfAReplayHasIt`
- `SlowAppendThatReplacesTheSuccessorsSegmentIsNotConfirmed`
