# Bug 91: one damaged run fails the job if the other workers are full

State: fixed

Found by the model tester "datapath" (find 6), on 2b3457f.

## Symptom

The map failed on each full worker, and the job ended with `scratch_exhausted`. The worker with 1.8 GB free never got it.

## Cause

`MapStage::handle_run_lost` (`src/scheduler/jobs/map_stage.cc`) records the loss as a failed attempt on the holder, which `TaskSet::has_failed_on_all_workers` then counts.

## Fix

`TaskSet::record_lost_output` makes the holder the last resort for that map, as before, but does not count it among the workers that have failed at it. The limit of 16 losses of one run still ends a job on a disk that stores nothing.

## Cost

None.

## Tests

`test_damaged_run_is_recomputed_on_its_holder_if_no_other_worker_can_store_it` in `tests/faults/test_remaining_workers.py` ended with `scratch_failed` before. The original script, whose other workers are full, passes.
