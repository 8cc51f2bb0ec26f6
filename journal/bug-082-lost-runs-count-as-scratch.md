# Bug 82: lost runs of a stopped job count as used scratch

State: fixed

Found by the model testers "history" (find H1), "coordinator" (find 5) and "datapath" (find 7), on 2b3457f.

## Symptom

A job of 64 MB failed while `workers` showed 100 MB free. No message named the stopped job.

## Cause

`sum_scratch_bytes` (`src/scheduler/jobs/plan_stage.cc`) subtracts the logged `shuffle_bytes` of every unreleased job, whether or not a worker still has those runs.

## Fix

Other jobs hold at most the used scratch that workers report, less this job's own runs. Free space is never subtracted. If this job's runs are the lost ones, the estimate is too high, and a real shortage is found by the maps instead.

## Cost

None.

## Tests

`test_lost_runs_of_a_stopped_job_take_no_scratch` reported a shortage before the fix. The second test in `tests/faults/test_scratch_shortage.py` shows that runs which exist still count. All three original scripts pass.
