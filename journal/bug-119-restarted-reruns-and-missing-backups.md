# Bug 119: a brief reconnection restarts running reruns, and a slow stream gets no backup

State: partly fixed

Known issue: After one backup attempt and a takeover, or if nearly all workers are slow, the map of a large compressed file can stay on a slow worker while others idle. The output is correct but late; drain the slow worker.

Found by the model tester that reviewed the fault tests, on 2b3457f, with the simulator.

## Symptom

1. A worker that runs for 10 ms in every 5 s cost 22 to 24 reruns for its 16 to 18 runs (`starved-worker`, seed 18; after other changes also seed 1, which CI runs).
2. A stream's map ran for 893 s on a slow processor while five workers idled (seed 91009665 of 2b3457f).

## Cause

1. The worker wakes, closes its old session and opens a new one. In between, its runs are lost, so reruns start. Its inventory made the runs available again, and `MapStage::compute_run_need` aborted the reruns. One second later the worker was silent again, and they started a second time.
2. The first backup reserves half of the budget for optional work, a restarted execution counts that reservation as spent, and a trial may use only half (`optional_work_budget.h`).

## Fix

1. A running rerun continues until a holder of its run is no longer suspect.
   A first attempt kept all runs of a suspect worker lost across a reconnection. That made one pause of 4 s cost 7 reruns instead of 4 (`pause-with-full-scratch`).
2. Open. The tester lifted the limit of the trial: it then went to another slow worker, and the seed still failed.

## Cost

A rerun that has started can run for 0.8 s longer before it is aborted. No further rerun starts.

## Tests

1. `RunLossTest.BriefReconnectionOfASuspectHolderRestartsNoRerun`: 16 reruns for 10 runs before the fix. In 60 seeds of `starved-worker`, 15 to 17 maps rerun. That scenario's limit is the constant 16, which 4 of those seeds exceed.
   The model tester "mounts" ran five patterns of starved workers on real processes, and saw no regression. Its cases did not show the bug on 2b3457f either.
2. `KnownBugTest.OneSmallBackupAndATakeoverLeaveBudgetForATrial` is an expected failure. The case of many slow workers has no test.
