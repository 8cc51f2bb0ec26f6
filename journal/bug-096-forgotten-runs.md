# Bug 96: after a loss of state, a job can neither use nor delete its own runs

State: open

Known issue: After the state is lost, the runs of forgotten jobs stay for 72 hours, and can fail the repeated job with `scratch_exhausted`. Stop the workers, delete the `*.run` files in their `--scratch`, and start them again.

Found by the model tester "history" (find H8), on 2b3457f.

## Symptom

The output had had an earlier job. After the runbook's recovery, the repeated job failed with 1.56 times its input as scratch.

## Cause

`JobAdmission::create_job` (`src/scheduler/jobs/job_admission.cc`) derives the run set's id from the preceding job's id, which the new log lacks. `JobRegistry::send_released_run_sets` deletes only the sets of known jobs.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_capacity.py`: `test_job_fits_beside_its_own_runs_after_a_loss_of_state`. It covers an empty state, not a restored backup.
