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

## Cost

None without a failed deletion. Runs that could not be opened during the absence are still recomputed.

## Tests

In `tests/faults/test_scratch_disks.py`, the runs remained before in `test_runs_are_deleted_with_their_job_after_an_absence_of_the_scratch_mount` and `test_runs_are_deleted_once_their_disk_is_writable_again`. The original script passes.
