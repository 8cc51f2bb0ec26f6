# Bug 664: drain deletes runs of job without cuts

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "history".

## Symptom

A drain deleted the prepared runs of a job that had no plan or no cuts at that moment, as after `scratch_exhausted`.

## Cause

`needs_relocation` required a plan and cuts, although runs depend on neither and outlast both.

## Fix

Such a job is relocated too. Its maps get an empty list of cuts, and without a plan an equal share of the arena.

## Cost

The drain takes as long as those maps, and the last worker waits as it does for other jobs. Runs that were written without cuts have no index entries for the later ones, like any run of an earlier plan.

## Tests

- `tests/reproductions/history/bug_664_drain_deletes_runs_of_job_without_cuts.py`
- `test_drain_keeps_the_runs_of_a_job_that_failed_without_cuts` in `tests/faults/test_drain_of_stopped_jobs.py`
