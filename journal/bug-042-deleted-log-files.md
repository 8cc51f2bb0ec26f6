# Bug 42: log files that are deleted under a leader lose the jobs that it accepts afterwards

State: fixed

Known from journal/audit.md, and reproduced by the model tester "known" (K16), on 2b3457f.

## Symptom

The leader went on appending after a gap and confirmed a submission. Its successor stopped with `corrupt state log: the file is missing`.

## Cause

The leader noticed only an absent directory, and wrote snapshots only by segment count.

## Fix

Before the leader confirms a submission or a cancellation, it lists the log. If a successor could not replay it, the leader writes a snapshot first. It also restores a deleted epoch segment.

On POSIX, a directory without any log file may be another directory, as on a file server whose own disk is unmounted. The leader does not write there: it accepts nothing, and reports that the log is absent until the files return or the coordinators are restarted. See [bug 9](bug-009-absent-state-mount.md).

A listing after every eighth lease was tried and removed. The next regular snapshot closes a gap anyway.

The model tester "mounts" (find 7) showed that the remaining listing could cost the lease. A stalled S3 listing caused a takeover, so `list_files` is now hedged like the leader's other requests. A broken link in `--state` blocked the log, so a listing that is refused now leads to a snapshot. Such a link still stops the next start, with its path, as in 1.2.

## Cost

One listing of the state directory, normally under 130 names, for each submission and cancellation. A page of an S3 listing of the state, or of an output, is requested twice if it takes over 500 ms. Listings of input are unchanged.

## Tests

`StateLogTest.SubmissionIsReplayableAfterTheDeletionOfAnyFile`, and `test_job_that_is_accepted_after_a_deletion_of_log_files_survives_a_restart` on POSIX and S3, whose restart ends with `corrupt state log` on 2b3457f. `test_leader_accepts_no_job_while_all_log_files_are_absent` covers the empty directory. The two tests of `tests/faults/test_state_log_faults.py` fail on 7a18c38.

`known/deleted_log_files_stop_restart.py --standby` passes. Without `--standby` it gives no verdict: it deletes every log file and expects a refusal or a surviving job, but its `submit` has no timeout, and waits for the log as in every other outage of the state. With `--timeout 15s` it passes on release 1.3: no job is confirmed. If it keeps the last segment, the job is confirmed and survives, with and without a standby.
