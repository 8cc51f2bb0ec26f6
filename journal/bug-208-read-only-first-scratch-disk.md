# Bug 208: a worker whose first scratch disk is read-only cannot start

State: fixed

Found by the model tester "core5" (find 7), on 46b7c4b. Release 1.2 has it too.

## Symptom

The worker exited with `EROFS` at every start, so the runs on all of its disks were lost.

## Cause

`load_worker_id` (`src/worker/scratch_identity.cc`) opened the existing id for writing.

## Fix

It opens the file for writing only to create the id.

## Cost

A worker that returns to a sole, read-only disk now starts too. It serves its runs, and its maps fail and move.

## Tests

In `test_worker_restarts_with_its_runs_on_a_read_only_first_disk` (`tests/faults/test_scratch_mounts.py`), the worker did not start before. The original script passes.
