# Bug 662: discard runs waits for running job

State: fixed

Class: hang

Found in release 2.0 by the model tester "history".

## Symptom

`drain --discard-runs` of the last worker waited without limit, and without a `problem`, if its runs belonged to the running job.

## Cause

Only the relocation of stopped jobs read `discards_runs`.

## Fix

`may_discard_runs` decides for running and stopped jobs alike. Without the option, the worker's `problem` names the running job and the ways out, unless that job uploads its runs.

## Cost

None.

## Tests

- `tests/reproductions/history/bug_662_discard_runs_waits_for_running_job.py`
- `PlacementTest.DrainOfTheLastWorkerKeepsRunsOfTheRunningJobUntilTheyAreDiscarded` and `DiscardingDrainMovesRunsThatAnotherWorkerCanRecompute`
