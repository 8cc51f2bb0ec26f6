# Bug 75: a worker is listed as drained while its disk holds records

State: open

Known issue: A worker that dies at the end of its drain, or cannot delete from its scratch disk, is listed as `drained` although its runs remain. Check its `--scratch` for `*.run` files, or erase the disk, before giving up the host.

Found by the model testers "history" (find H5), "design" and "core" (find 10), on 2b3457f.

## Symptom

A host froze just before `drain` and then died, or its disk was read-only. `workers` showed `drained` in both cases, with customer records on the disk.

## Cause

`Dispatcher::check_session` (`src/scheduler/dispatcher.cc`) sets `was_told_to_exit` when it queues the message, and the worker confirms nothing. `ScratchSpace::delete_all_files` (`src/worker/scratch_space.cc`) ignores failed listings and deletions.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_capacity.py`: `test_worker_that_cannot_delete_its_runs_is_not_listed_as_drained`. It covers the read-only disk, not the crash or the failed listing.
