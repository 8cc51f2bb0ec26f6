# Bug 96: after a loss of state, a job can neither use nor delete its own runs

State: fixed

Found by the model tester "history" (find H8), on 2b3457f.

## Symptom

The output had had an earlier job. After the runbook's recovery, the repeated job failed with 1.56 times its input as scratch.

## Cause

`JobAdmission::create_job` (`src/scheduler/jobs/job_admission.cc`) derives the run set's id from the preceding job's id, which the new log lacks. `JobRegistry::send_released_run_sets` deletes only the sets of known jobs.

## Fix

Once a map has found no space on any worker, the coordinator has the run sets of jobs that its state lacks deleted, and logs `unknown_runs_deleted`.

Deleting them when a worker joins was rejected: a job that is submitted again may still find its runs, and the coordinator may have been started with the wrong `--state`. Leaving the preceding job out of the set's id would let a job find the runs of a released one.

## Cost

The repeated job maps its input again if its output had an earlier job. Without a shortage, the forgotten runs stay for their retention.

## Tests

`test_job_fits_beside_its_own_runs_after_a_loss_of_state` in `tests/faults/test_remaining_workers.py` ended with `scratch_exhausted` before. The original script passes.
