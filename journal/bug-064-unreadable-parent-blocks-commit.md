# Bug 64: a permanent error of the last fsync blocks the cluster

State: fixed

Found by the model testers "coordinator" (find 6) and "storage" (find 10), on 2b3457f.

## Symptom

The output's parent directory was writable but not readable. The first command failed with `output_unwritable`. Its repeat renamed the output, and then reported "storage is unavailable" with `EACCES` without end. It refused `cancel`, and no other job ran.

## Cause

`create_directories` skipped the parent's `fsync` for an existing staging directory. `confirm_manifest` took each error of the last `fsync` for an outage. The scheduler repeated and awaited storage operations without a timeout.

## Fix

- The parent of a staging directory is always synced, so the repeat fails before any work too.
- A permanent error of the last `fsync` ends the job with `commit_unknown`.
- A storage operation of the coordinator that fails or hangs for 15 minutes ends its job, as a task's outage does. The job keeps its work. A pause of the coordinator does not count.

Only a listing of the input for the seal may hang without limit, because no size predicts its duration. Its job can be [cancelled](bug-176-hung-mount-at-the-seal.md), and lets the other jobs run after 15 minutes. A job with `commit_unknown` cannot be cancelled, since its output may be visible, but it blocks no other job.

A replaced leader that waited for the output's mount created a cancelled job's staging directory again (model tester "core2", find 16). No leader now creates one while its log is unwritable (`StagingDirectoryIsNotCreatedWhileTheLogIsUnwritable`).

## Cost

A job no longer waits over 15 minutes for an absent mount; its command must then be repeated.

## Tests

Both tests of `tests/faults/test_output_faults.py` found the job still running before the fix. `OutputCommitTest` has the timeouts: `PublicationThatStaysUnavailableEndsTheJob`, `PublicationThatHangsEndsTheJob` and `PauseOfTheCoordinatorEndsNoPublication`. Both original scripts pass.
