# Bug 95: drain deletes the runs of a job that is not running

State: open

Known issue: `drain` deletes the runs of a prepared, suspended or failed job without having them recomputed, so those maps rerun when the job continues. Drain after such jobs have finished, or repeat `--prepare` after the drain.

Found by the model tester "history" (find H4), on 2b3457f.

## Symptom

The worker deleted its eight runs and exited while another was idle. The night's command reran all eight maps.

## Cause

`Dispatcher::check_session` (`src/scheduler/dispatcher.cc`) asks only the running job whether it needs the holder.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_capacity.py`: `test_drain_has_the_runs_of_a_prepared_job_recomputed`. It covers a prepared job only.
