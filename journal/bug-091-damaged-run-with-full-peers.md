# Bug 91: one damaged run fails the job if the other workers are full

State: open

Known issue: If a run is damaged while all other workers' scratch is full or failing, the job fails although the run's own worker has space. Repeat the command; if it fails again, add scratch.

Found by the model tester "datapath" (find 6), on 2b3457f.

## Symptom

The map failed on each full worker, and the job ended with `scratch_exhausted`. The worker with 1.8 GB free never got it.

## Cause

`MapStage::handle_run_lost` (`src/scheduler/jobs/map_stage.cc`) records the loss as a failed attempt on the holder, which `TaskSet::has_failed_on_all_workers` then counts.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_capacity.py`: `test_damaged_run_is_recomputed_on_its_holder_if_no_other_worker_can_store_it`. Its other workers have failing disks. Full ones are not covered.
