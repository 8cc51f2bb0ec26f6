# Bug 82: lost runs of a stopped job count as used scratch

State: open

Known issue: After the workers of a failed or prepared job are replaced, its lost runs still count as used scratch, so the next job can fail with `scratch_exhausted` on empty disks. `cancel` the stopped job, and repeat the command.

Found by the model testers "history" (find H1), "coordinator" (find 5) and "datapath" (find 7), on 2b3457f.

## Symptom

A job of 64 MB failed while `workers` showed 100 MB free. No message named the stopped job.

## Cause

`sum_scratch_bytes` (`src/scheduler/jobs/plan_stage.cc`) subtracts the logged `shuffle_bytes` of every unreleased job, whether or not a worker still has those runs.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_capacity.py`: `test_lost_runs_of_a_stopped_job_take_no_scratch`. It covers a prepared job, not a failed or suspended one.
