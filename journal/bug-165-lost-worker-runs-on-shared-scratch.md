# Bug 165: a lost worker's runs stay on a shared scratch disk

State: open

Known issue: If workers share a `--scratch` and one is not started again, its runs stay for 72 hours, and can fail later jobs with `scratch_exhausted`. Start that worker again, or delete the `*.run` files in its subdirectory.

Found by the model tester "core" (find 13), on 2b3457f.

## Symptom

The runs outlived their job and the other worker's restart. A job of 42 MB then failed on a disk of 50 MB.

## Cause

A job's deletion covers only each worker's own subdirectory. `ScratchSpace::delete_abandoned_files` (`src/worker/scratch_space.cc`) deletes from the others by age alone.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_scratch.py`: `test_runs_of_a_lost_worker_are_deleted_from_shared_scratch_with_their_job`. It checks the leaked files, not the later shortage.
