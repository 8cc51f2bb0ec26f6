# Bug 94: workers delete runs after 72 hours, whatever --retain-failed says

State: open

Known issue: Workers delete a stopped job's runs after 72 hours even with a longer `--retain-failed`, and a clock step of days deletes retained work too. Continue a job within 72 hours, or its maps rerun.

Found by the model testers "coordinator" (find 9), "operator" (find 18), "datapath" (find 11) and "design", on 2b3457f.

## Symptom

With `--retain-failed 168h`, a job that was continued after four days repeated every map. The clock steps were found by reading.

## Cause

`run_retention` (`src/worker/worker.h`) is a constant, which `WorkerService::maintain_scratch` applies to all runs. It uses the wall clock, as does `JobRegistry::maintain_jobs` for the expiry of jobs.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_capacity.py`: `test_runs_are_kept_for_the_time_of_retain_failed`. It sets back the runs' modification times, and does not cover a clock step.
