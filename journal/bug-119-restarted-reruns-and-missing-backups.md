# Bug 119: a brief reconnection restarts running reruns, and a slow stream gets no backup

State: continued

What release 2.0 left of it is [bug 673](bug-673-large-stream-stays-on-slow-worker.md).

In detail: if nearly all workers are slow, and the fast one has finished no map since then or since a takeover, the map of a large compressed file can stay on a slow worker. The output is correct but late; drain the slow workers.

Found by the model tester that reviewed the fault tests, on 2b3457f, with the simulator.

## Symptom

1. A worker that runs for 10 ms in every 5 s cost 22 to 24 reruns for its 16 to 18 runs (`starved-worker`, seed 18; after other changes also seed 1, which CI runs).
2. A stream's map ran for 893 s on a slow processor while five workers idled (seed 91009665 of 2b3457f).

## Cause

1. The worker wakes, closes its old session and opens a new one. In between, its runs are lost, so reruns start. Its inventory made the runs available again, and `MapStage::compute_run_need` aborted the reruns. One second later the worker was silent again, and they started a second time.
2. The first backup reserved half of the budget for optional work, a restarted execution counted that as spent, and a trial could use only half.
3. A stream got no trial once a small map had given a median, although that was the median of slow workers.
4. A trial went to any idle worker.

## Fix

1. A running rerun continues until a holder of its run is no longer suspect.
   A first attempt kept all runs of a suspect worker lost across a reconnection. That made one pause of 4 s cost 7 reruns instead of 4 (`pause-with-full-scratch`).
2. A reservation is a quarter of the budget, and its unused rest is released after 1 s. A trial may start while more than half of the budget is left.
3. A task of five times the median size gets a trial too.
4. A backup prefers a worker whose recent maps were not three times slower than another's. A leader keeps those speeds across executions and jobs.

Still open: without a recent map, nothing shows which idle worker is fast, and the one trial can go to a slow one (91009665 and 17006330 as they run now). A trial on each worker in turn would find it. But the budget counts each attempt at the size of its stream, and so covers two.

## Cost

- A rerun that has started can run for 0.8 s longer before it is aborted.
- Spending the whole budget takes four log writes instead of two, and each burst one more for the release.
- A sole stream that runs for over a minute gets one trial of 10 s on an idle worker, even without a fault. If it is the largest task, that takes half of the budget.

## Tests

1. `RunLossTest.BriefReconnectionOfASuspectHolderRestartsNoRerun`: 16 reruns for 10 runs before the fix.
   The model tester "mounts" ran five patterns of starved workers on real processes, and saw no regression. Its cases did not show the bug on 2b3457f either.
2. `StreamBudgetTest.SmallBackupAndAnImmediateTakeoverLeaveBudgetForATrial` and `LaterExecutionsForfeitNothingAndRenewNothing`: the charge was refused.
3. `StreamTrialTest.OnlyFastWorkerGetsTheTrial`: no trial with a median, and one on a slow worker without.

`tests/known_bugs/test_known_repeated_work.py` has both open seeds as expected failures.
