# Bug 94: workers delete runs after 72 hours, whatever --retain-failed says

State: partly fixed

Known issue: A clock step of days deletes the work that a stopped job keeps, so its maps rerun. Correct the clock before starting coordinators and workers.

Found by the model testers "coordinator" (find 9), "operator" (find 18), "datapath" (find 11) and "design", on 2b3457f.

## Symptom

With `--retain-failed 168h`, a job that was continued after four days repeated every map. The clock steps were found by reading.

## Cause

`run_retention` (`src/worker/worker.h`) is a constant, which `WorkerService::maintain_scratch` applies to all runs. It uses the wall clock, as does `JobRegistry::maintain_jobs` for the expiry of jobs.

## Fix

`Welcome` carries `--retain-failed`. A worker keeps unused runs for 24 hours longer than that, and for at least 72 hours. A restarted worker deletes none by age until a coordinator has answered, or it has run for 72 hours.

The model tester "scratch3" found that with b16156e a worker applied its own retention to the subdirectories of another cluster (find 7). Each subdirectory now records its retention, and a worker stays with its cluster's (bug 136).

Not attempted: clock steps. Both retentions must outlast restarts, so they use the wall clock.

## Cost

A new field in the protocol. A worker that finds no coordinator keeps old runs for up to 72 hours after its start.

## Tests

`test_runs_are_kept_for_the_time_of_retain_failed` in `tests/faults/test_run_lifetime.py` found the runs deleted before. The three original scripts pass. A worker's clock step is an expected failure in `tests/known_bugs/test_known_capacity.py`, emulated by older modification times.

`test_cluster_with_a_shorter_retention_keeps_the_runs_of_another` in `tests/faults/test_shared_scratch.py` found the runs deleted with b16156e. `KeepsFilesOfAnAbsentWorkerForItsOwnRetention` covers the hourly scan.
