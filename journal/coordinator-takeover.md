# When a standby takes over

## Problem

Storage decides who leads, so a wrong takeover is safe, but it disconnects every worker. The timeout
must be short, because no task is assigned while it runs, and must not expire under a leader that is
only slow. The state often shares a disk with the output, where one fsync can take seconds.

## Decision

The leader appends at least one segment a second. A standby polls every 250 ms and takes over after
12 consecutive polls that succeed and find nothing new. It counts polls, not time, so its own pause
or a storage outage never counts against the leader. It adds three times the shorter of its own last
two completed writes, at most 60 s. Taking the shorter one keeps a single pause during a write from
delaying a later failover.

## Options tried

`LogDriverTest.LeadershipStabilizesIfWritesExceedTakeoverTimeout` runs two coordinators with a 10 ms
timeout on storage where a write takes 30 ms and reads are instant.

| Timeout | Result |
|---|---|
| Fixed | Leadership alternates every 8 segments: epoch 34 after 8 s |
| Extended by the last two write calls | Little better: epoch 28 after 8 s. The last call of a leader is the one that finds it fenced, which returns at once and hid the slow writes |
| Extended by the last two successful writes (chosen) | One takeover, then stable at epoch 2, in 3 of 3 runs |

The one remaining takeover happens because a standby that has never written cannot know that writes
are slow.

## Cost of a killed coordinator

200 MB on 4 workers in memory, with each task delayed by 200 ms; wall time in seconds, one run each
on a busy machine. No task ran twice in any of them.

| Killed during | No fault | Restarted at once | Restarted after 3 s | Standby |
|---|---|---|---|---|
| Map | 2.44 | 2.41 | 5.37 | |
| Reduce | 2.66 | 2.76 | 5.73 | 5.90 |

## A takeover among 1,000 workers

On 128 VMs the standby started after 15 s, declared 270 live workers lost 2.5 s later, and reran 832
maps. The logs were not kept, so the first cause is inferred from the code.

- **Each poll is a listing**, and listings of that busy store were slow. Twelve polls of 1.2 s give
  15 s; so does one listing that reaches the 15 s request timeout, which remains possible. A poll now
  counts once for each 250 ms that it takes, up to three times, so four slow polls suffice. A pure
  time limit was rejected untried: one stalled request would then end the observation.
- **The leader gave up after 0.7 s without an arrival**, but a worker spends up to 1 s on the dead
  address and 1 s on a busy successor. It now waits 6 s, and 2.5 s after each arrival.

The cost: if workers died with the leader, their maps rerun 6 s after the takeover, not 2.5 s.
Reducers' reports could end that wait, but the new leader does not know which runs an absent worker
held, so it could not tell them from those of workers that are merely late.

## The leader and eight hosts

Release 2.0 on 128 VMs, from the standby's requests and log. Seconds after the fault:

| Step | Ends at | Change | Gain, calculated |
|---|---|---|---|
| Twelve polls | 3.2 | A slow poll counts with its duration. It was rounded down, so polls of 0.49 s took 6 s. | None here; up to 3 s |
| 11 serial requests | 3.7 | A standby probes the store when it starts, and reads the marker once: 6 requests | 0.2 s; 1 s at 0.2 s each |
| 936 workers arrive | 7.1 | The successor accepted one connection for each round of an event loop that was sending each arrival its job. Handshakes expired after 1 s, and those workers tried the dead address for another. It now accepts all that wait, and an accepted connection gets 3 s. | 1 to 2 s |
| The 64 others count as lost | 9.8 | Once 90% are back, the wait is 2.5 s from the election and 1.25 s from the last arrival, and their loss need not be logged first. | 2 s more |

The first guess was that the requests mattered, and that dropping the fixed 6 s would gain 3.5 s. The trace showed 0.6 s of
requests, and arrivals that lasted so long that their 2.5 s alone would have ended at 9.6 s.

Measured together, in one run on a slower cluster: the last worker arrived 2.5 s after the election instead of 3.3 s, and the
others counted as lost after 3.8 s instead of 6.1 s. The job took 74 s, beside 59 s with a killed worker, but its map phase, before
the fault, was 8 s longer.

The cost: a worker that is paused for 2.5 to 6 s just at a takeover, in a cluster of ten or more, counts as lost. Its reruns
start, and its runs are adopted when it returns. The simulator's loss monitor has that rule too.

A standby also yields if it finds a new segment during its takeover, so a leader whose write was only late keeps its workers.

What stands in the way: 3 s until the standby acts, and 3 to 4 s until the workers leave the silent leader. Workers that kept
a connection to each standby could be told of the election, and would need no handshake then. That was not built.

## Slow writes and missing files

As of release 2.0; from `docs/storage.md`.

A write that takes over 3 s lets a standby take over once. The replaced leader then extends its own takeover timeout by three times that duration, or at most 1 s for each 64 KiB written. The extension ends once the successor has written those records, or 15 minutes after its own duration.

A corrupt, newer or missing file stops the coordinator, which names it. A running leader instead writes a snapshot before it confirms the next submission or cancellation. If all files vanish from a POSIX directory, it waits for them. A coordinator that starts without any file begins an empty log, unless it expects a cluster id.

## Further faults, with their effects and tests

As of release 2.0; from `docs/fault-tolerance.md`.

- Pause, without a standby: No worker is declared lost. Test: `test_paused_coordinator_does_not_blame_its_workers`
- Log append fails: It is retried. Test: `test_failed_log_append_is_retried`
- The store stalls: The append waits, and so does the commit. Test: `test_stalled_log_write_is_not_abandoned`
- The backup has a job that was cancelled since: It publishes nothing if it writes a dataset, or with `--restored`. Test: `test_restored_state_does_not_publish_a_job_that_was_cancelled_after_the_backup`
- The state's mount is absent: A restarted coordinator waits too. Test: `test_absent_state_mount_loses_no_job`
- Some log files are deleted: The leader writes a snapshot before it accepts a job. Test: `test_job_that_is_accepted_after_a_deletion_of_log_files_survives_a_restart`
- An input's or output's mount is absent: The job waits for 15 minutes, and keeps its work if it then fails. Test: `test_absent_mounts.py`
- S3 leaves an upload unanswered: It is sent again, usually after 15 s. Test: `test_stalled_upload_is_sent_again`
- Storage corrupts a range before the commit: It is recomputed after three failed reads, which take 90 s on MinIO. Test: `test_damaged_ranges.py`
- S3: a manifest is moved, and its URL reused: Its files are kept. Test: `test_cleanup_keeps_the_files_of_a_moved_manifest_when_another_job_takes_its_url`
- S3: a manifest is moved, and an earlier state restored: Its files are kept. Test: `test_files_of_a_moved_manifest_are_kept`
- A foreign file is in the output after a takeover during the commit: `commit_unknown`. The job keeps its input. Test: `test_commit_that_an_old_leader_can_publish_takes_no_other_input`
- A dataset's transaction is aborted during the commit: `transaction_aborted`, unless the manifest was first. The job keeps its ranges. On S3 they stay after a cancellation too, because their manifest may have been moved. Test: `test_old_leader_does_not_publish_an_aborted_transaction`, `test_manifest_upload.py`
- A dataset's log is unreadable after a takeover during the commit: `commit_unknown`. The job keeps its ranges. Test: `test_damaged_log_discards_no_decided_range`
- Another job publishes the output during a takeover in the commit: `output_exists`. The old leader publishes nothing, even once that output is deleted. Test: `test_commit_takeover.py`
- S3: an old leader's manifest lists a revoked range, or a deleted file: `output_exists`: `test_stale_manifest_that_lists_a_revoked_range_fails_the_job`, `test_manifest_of_deleted_metadata_is_no_success`
- S3: an old leader resumes after the output was deleted: It writes no manifest, even by a request that is already on its way. Test: `test_old_leader_writes_no_manifest_into_a_deleted_output`, `test_manifest_upload.py`
- Commit rejected: The job fails, and can be resumed. Test: `test_job_whose_publication_was_rejected_can_be_discarded`
