# Bug 136: a restarted worker abandons its runs on a shared --scratch

State: open

Known issue: If workers share a `--scratch` and one is gone, another takes its subdirectory at a restart, so its own maps rerun and its runs stay for 72 hours. Give each worker its own `--scratch`, as `cluster` does.

Found by the model tester "operations" (find 14), on 2b3457f.

## Symptom

The second worker came back with the drained worker's id. All its maps reran, and its old runs outlived their job.

## Cause

`ScratchSpace::lock_subdirectory` (`src/worker/scratch_space.cc`) takes the lowest free subdirectory, and `recover_files` reads only that one.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_scratch.py`: `test_restarted_worker_keeps_its_runs_after_the_drain_of_one_with_the_same_scratch`. It checks the reruns. The test of bug 165 covers runs that stay in an unused subdirectory.
