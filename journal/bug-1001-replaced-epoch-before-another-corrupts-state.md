# Bug 1001: replaced epoch before another corrupts state

State: open

Class: loss

Cause: Stores that ignore conditional writes

Known issue: On a store that ignores `If-None-Match` at times, a cut-off leader's delayed PUT makes the state log corrupt until its next snapshot, if the successor was itself replaced before its first lease.

Found by a model tester of the fix of [bug 853](bug-853-replaced-leader-confirms-lost-records.md). It is no regression. The script applies the delayed PUT itself; 68 partitions of a distributed MinIO did not cause it.

## Symptom

The leader is cut off while its lease waits in the store. A standby writes its epoch segment, and is killed or replaced before its next write. Another takeover follows, and that leader accepts jobs. The delayed lease then replaces the first epoch segment. Each coordinator that replays the log exits with `corrupt state log`, although neither segment has a record. If the leader ends before its next snapshot, the accepted jobs are lost.

## Cause

`StateLog::try_restore_empty_segment` (`src/state_log/state_log.cc`) rebuilds an epoch segment from the `epoch_id` of the next segment. If that one starts an epoch too, it has another `epoch_id`.

## What is left to try

An epoch segment could name the `epoch` and `epoch_id` of its predecessor. A takeover cannot just write the predecessor's lease first: a compaction would delete it, and so free that leader's next number.

## Tests

- `tests/reproductions/late-fixes/bug_1001_replaced_epoch_before_another_corrupts_state.py`
