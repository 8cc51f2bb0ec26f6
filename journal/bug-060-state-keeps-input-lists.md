# Bug 60: finished jobs grow the state until the coordinator aborts

State: open

Known issue: Finished jobs keep their `--input-list` in the state, and at 2 GiB (1,000 jobs of 30,000 URLs each) the coordinator aborts after every start. Name directories with `--input` instead; to recover, start with an empty `--state`.

Found by the model testers "coordinator" (find 3) and "design" (find D5), on 2b3457f.

## Symptom

Each finished job added its list to the state. Once a snapshot exceeded 2 GiB, the coordinator aborted, and so did each restart. Only discarding the state helped.

## Cause

`release_job` (`src/proto/persistent_state.cc`) keeps the input URLs, the file lists and, on S3, a hash for each range. The history is limited by its job count, not by its size, and a snapshot that protobuf cannot encode fails a check.

## Fix

Not attempted yet. A fix that evicts jobs by size must first ignore the records of evicted jobs, which replay turns into empty queued jobs.

## Tests

Expected failure in `tests/known_bugs/test_known_coordinator.py`: `test_state_does_not_keep_the_input_lists_of_finished_jobs`. It checks the growth with ten jobs. It does not reach the abort, and does not cover the other lists.
