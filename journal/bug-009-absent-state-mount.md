# Bug 9: a short absence of the state's mount loses jobs and corrupts the log

State: fixed

Known from docs/fault-tolerance.md, and reproduced by the model testers "known" (K14) and "storage" (find 3), on 2b3457f.

## Symptom

While the mount was absent, a standby or a restarted coordinator started an empty log beneath the mount point, and appended to the original log once the mount returned. If `--state` was the mount point itself, the leader wrote segments beneath it, which left a gap. Accepted jobs were lost, and the next start ended with `corrupt state log`.

## Cause

A standby discarded the log that it had read when a listing was empty. A takeover created the directory. A leader checked whose log it appended to only after `ENOENT`.

## Fix

- A path on an absent mount is unavailable, also after a restart: see [bug 7](bug-007-output-beneath-mount-point.md).
- A coordinator that has seen a log never starts an empty one. That covers a directory that vanishes without a change of the local mount table.
- On POSIX the leader reads its own epoch segment before every append. The existence of the previous segment would not do, since another log can have that number.

A coordinator that starts on an empty directory with its mount present still begins a new log: that is the first start, and the runbook's recovery.

The model tester "core2" (find 3) restarted a coordinator whose `--state` had a symbolic link on the absent mount, and got an empty log. The file of known mounts is now named by the unresolved path; see bug 7, and `test_state_behind_a_link_on_an_absent_mount_is_not_created_again`.

## Cost

One read of a small file for each POSIX append. After a real loss of the state a running standby no longer takes over by itself; the coordinators must be restarted, as the runbook already said.

## Tests

`test_absent_state_mount_loses_no_job` has a leader alone, a standby and a restart, each with the state at and below the mount point. On 2b3457f five of its six cases write beneath the mount point; the sixth, a leader alone with the state below the mount point, was already safe. Also `StateLogTest.LeaderAndStandbyWaitForAnAbsentLog` and `LeaderDoesNotAppendToAnotherLogOfAnyLength`.

`test_leader_does_not_append_to_a_log_that_replaced_its_deleted_one` relied on the bug: it let a standby start the other log. A newly started coordinator now does, while the standby keeps running and must start none. The old leader and that standby must each be able to continue the new log. The simulator's observer of the log is a standby, so it now restarts with the coordinators when the state is rolled back.

`known/absent_state_forgets_jobs.py`, with and without `--restart`, and `storage/state_is_mount_point.py` pass.
