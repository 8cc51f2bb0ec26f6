# Bug 160: a short absence of the scratch mount leaks every run

State: fixed

Found by the model tester "core" (find 3), on 2b3457f.

## Symptom

`workers` showed no used scratch with 30 MB on the disk. A night that needed 30 MB of 50 MB failed, also after `cancel`.

## Cause

`RunStore::read_inventory` (`src/worker/run_store.cc`) discards a run on `ENOENT`, and `~ScratchFile` (`src/worker/scratch_space.cc`) ignores the failed `unlink`. `delete_abandoned_files` skips the worker's own subdirectory.

## Fix

A worker remembers each file that it could not unlink, and tries again every second. `ENOENT` ends that only while the path leads to the locked subdirectory. This also covers a disk that was read-only for some time.

`unlinkat` on the subdirectory's descriptor was rejected, because it does not help on a read-only disk.

The model tester "core5" found that an absence of 3 s still lost every run, and failed the job (find 1, on 46b7c4b; also in 1.2). `is_timeout_error` now includes a path below an absent mount, so reads, maps and the probe follow the rules of [bug 181](bug-181-scratch-timeouts-stop-the-job.md).

## Cost

None without a failed deletion. After a permanent unmount, runs count as lost after 30 s, or after 5 minutes if most workers have no other disk, instead of at once.

## Tests

In `tests/faults/test_scratch_disks.py`, the runs remained before in `test_runs_are_deleted_with_their_job_after_an_absence_of_the_scratch_mount` and `test_runs_are_deleted_once_their_disk_is_writable_again`. The first of these now cancels its job during the absence, since a continued job keeps its runs. All cases of `test_job_waits_for_an_absent_scratch_mount_and_keeps_its_runs` in `tests/faults/test_scratch_mounts.py` ended with `scratch_failed` before. Both scripts pass.
