# Bug 136: a restarted worker abandons its runs on a shared --scratch

State: fixed

Found by the model tester "operations" (find 14), on 2b3457f.

## Symptom

The second worker came back with the drained worker's id. All its maps reran, and its old runs outlived their job.

## Cause

`ScratchSpace::lock_subdirectory` (`src/worker/scratch_space.cc`) takes the lowest free subdirectory, and `recover_files` reads only that one.

## Fix

A starting worker takes the free subdirectory with the newest run, and the lowest free one only if none has runs. Workers that restart together may exchange subdirectories, which loses no run.

## Cost

A worker lists all subdirectories at its start.

## Tests

`test_restarted_worker_keeps_its_runs_after_the_drain_of_one_with_the_same_scratch` in `tests/faults/test_run_lifetime.py` had reruns before. The original script passes.
