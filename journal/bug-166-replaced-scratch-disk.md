# Bug 166: a running worker never uses a replaced scratch disk

State: open

Known issue: After a scratch disk is replaced at the same path, every map on its running worker fails. Restart the worker.

Found by the model tester "core" (find 9), on 2b3457f.

## Symptom

Each later job failed with `scratch_failed` and `ENOENT`.

## Cause

`ScratchSpace::create_file` (`src/worker/scratch_space.cc`) checks the link count of the old subdirectory's descriptor, not whether the path still leads to it.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_scratch.py`: `test_running_worker_uses_a_scratch_disk_that_was_replaced`. It covers the whole find.
