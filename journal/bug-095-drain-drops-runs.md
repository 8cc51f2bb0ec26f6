# Bug 95: drain deletes the runs of a job that is not running

State: open

Known issue: `drain` deletes the runs of a prepared, suspended or failed job without having them recomputed, so those maps rerun when the job continues. Drain after such jobs have finished, or repeat `--prepare` after the drain.

Found by the model tester "history" (find H4), on 2b3457f.

## Symptom

The worker deleted its eight runs and exited while another was idle. The night's command reran all eight maps.

## Cause

`Dispatcher::check_session` (`src/scheduler/dispatcher.cc`) asks only the running job whether it needs the holder.

## Fix

None was built. Two designs were rejected from reading the code:

- Queueing a prepared job at the drain. If its last workers are then drained too, its maps have no worker, and `MapStage::needs_holder` keeps the drain waiting without limit. The job could also fail and alert without any command, and its retention would start again.
- Moving the runs without a change of the job's state. Expiry, replacement and status all assume that only a running job has an execution. A suspended job would still not be covered, unless the drain waited for the whole job before it.

Each map is repeated once either way. The bug delays that work until the job continues.

## Tests

Expected failure in `tests/known_bugs/test_known_capacity.py`: `test_drain_has_the_runs_of_a_prepared_job_recomputed`. It covers a prepared job only.
