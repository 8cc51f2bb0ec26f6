# Bug 160: a short absence of the scratch mount leaks every run

State: open

Known issue: If a worker's scratch mount is briefly absent while it opens its runs, it forgets them but their files stay, and later jobs can fail with `scratch_exhausted`. Restart the worker once the mount is back.

Found by the model tester "core" (find 3), on 2b3457f.

## Symptom

`workers` showed no used scratch with 30 MB on the disk. A night that needed 30 MB of 50 MB failed, also after `cancel`.

## Cause

`RunStore::read_inventory` (`src/worker/run_store.cc`) discards a run on `ENOENT`, and `~ScratchFile` (`src/worker/scratch_space.cc`) ignores the failed `unlink`. `delete_abandoned_files` skips the worker's own subdirectory.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_scratch.py`: `test_runs_are_deleted_with_their_job_after_an_absence_of_the_scratch_mount`. It checks the leaked files, not the repeated maps or the later shortage.
