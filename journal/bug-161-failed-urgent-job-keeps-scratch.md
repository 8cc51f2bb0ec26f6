# Bug 161: a failed urgent job fails the job that it suspended

State: open

Known issue: A failed `--priority` job keeps its runs, so the job that it suspended can fail with `scratch_exhausted`. `cancel` the urgent job, and repeat the other command.

Found by the model tester "core" (find 6), on 2b3457f.

## Symptom

The night failed although it fitted alone. Its error did not name the job that held the space.

## Cause

Nothing gives up a failed job's runs for a job that needs their space. `sum_scratch_bytes` (`src/scheduler/jobs/plan_stage.cc`) subtracts them, and `ExecutionContext::report_shortage` fails the job.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_scratch.py`: `test_runs_of_a_failed_urgent_job_do_not_fail_the_job_that_it_suspended`. Its urgent job fails on `--expect-records`. It stops at the reported shortage, 30 s before the failure.
