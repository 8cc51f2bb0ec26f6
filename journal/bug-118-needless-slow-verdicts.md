# Bug 118: wrong or forgotten slow verdicts redo surviving runs

State: continued

What release 2.0 left of it is [bug 672](bug-672-slowdown-exceeds-rerun-budget.md).

In detail: a slowdown of all workers can still rerun a few maps: if it shows on one worker or one rerun first, or if a large write backlog delays a rebalancing query for 30 s. A slow verdict can come early or among mostly slow disks, and backups of underestimated compressed files on a faulty host can exceed the 5% budget. Runs that have moved once stay on a holder that turns slow later; drain that worker. The output is correct.

Found by the model tester that reviewed the fault tests, on 2b3457f, with the simulator.

## Symptom

Seeds exceeded the budget for optional work by a factor of up to 2.4. All of them finished with a correct output.

## Cause and fix

A change of the scheduler gives a seed another run, so each cause has a test in `src/scheduler/repeated_work_test.cc` that failed before its fix. The seeds are those of 2b3457f.

| Cause | Seeds | Fix | Test |
|---|---|---|---|
| A takeover or a new session forgot a slow verdict. A map skipped the holder's runs, which then moved. | 12049960, 15021310, 16025567, 91005796 | The log has the verdict, for that process and 60 s. | `SuccessorKnowsTheVerdictUntilItExpires`, `VerdictOutlastsTheSessionButNotTheProcess` |
| A repeated map ran on a stalled disk, or skipped its runs, before any verdict was logged. | 15010692, 22016395 | It avoids a worker with a late probe, and skips none of its runs. | `RepeatedMapNeitherUsesNorReliesOnADiskWithALateProbe` |
| A stop of the job under 2 s counted as slowness: a verdict after 3 s. | 21037817 | A missed comparison restarts the time. | `BriefStopOfTheJobDoesNotHastenIt` |
| Idle holders kept their rates from before a slowdown of all disks. | 18030220, 91006300 | Half of the holders must have been faster since this one fell behind. A late probe, or 5 minutes, also suffice. | `EarlierRatesOfIdleHoldersAreNoEvidence` |
| A verdict moved runs for 2 s after the slowness. | 4601, 20005361 | It lasts one heartbeat interval. | `EndsWithTheSlowness` |
| A successor did not wait for a worker whose arrival was not yet logged. | 18009998 | Such a worker gets no map or reduce. | `WorkerGetsNoReduceUntilItsArrivalIsDurable` |
| Results that arrived after a job had stopped were dropped, and no inventory repeats that of a map without new runs. | 91002134 | The job's next execution gets them. | `ResultThatArrivesAfterTheJobFailedIsKeptForItsResumption` |
| A stream's backup was charged at its estimate. | 969, 91001967; 92002974 and 92032336, later | It takes half of the budget, or on a faulty host counts as the largest task, until its true size is charged. | `StreamsOfUnknownSizeGetTwoBackupsUntilTheirSizeIsKnown`, `ManyOverdueStreamsGetTwoBackupsUnlessTheirWorkersAreSlow`, `BackupIsChargedAtItsTrueSizeWhenRangesRaiseTheBudget` |
| Reduces yielded their memory to reruns, and stopped reporting an unreachable holder. It seemed recovered, and the reruns started twice. | `combined-faults` 4, later | A rerun continues while any reducer reports the holder. | `RerunsContinueWhileOneReducerStillReportsIt` |

The model tester "review3" found a regression of the second fix: a new process counted as evidence that disks work before its first probe. Its heartbeats again report that probe as late, and only its `Hello` does not (`ProbeTimerTest`). It also showed that a first form of the charge, as the largest task, let five underestimated streams get backups.

The model tester "disks3" found another on real processes: two holders that were slow from the start got their verdicts in different ticks, and runs moved from one to the other (183 s instead of 8 s). Maps now avoid a holder that is behind, even before its verdict (`RunsDoNotMoveToAHolderWhoseVerdictIsPending`). If the second holder becomes slow only after the move, those runs stay on it, as in 1.2: a run moves once.

Seed 92047371 showed that the deletion of a bad stream's runs, for lack of scratch, also took those of its last logged result. They now stay.

## Open causes

`tests/known_bugs/test_known_repeated_work.py` has an expected failure for each.

- CPU saturation delays one worker's heartbeat by 2 s before any other's (401005, 21042485). That is the evidence of a paused worker.
- The rerun of a deleted run is the only task that can progress when all workers slow down, and gets a backup (21016860, 15069759, 15071286, 15097515, 22037508, 24001803). That is the evidence of a slow worker. Without the backup, every reduce would wait for a slow one.
- On equally slow disks, a query waits 30 s behind the writes of a large map, and its holder counts as stalled (91020165; since reruns are divided into segments, that job is no longer late, so its test asserts the verdicts). A timely probe cannot rule that out, because it reads only the first scratch disk.
- A disk that is behind on writes and then stalls is slow 3.6 s after the stall (92011190).
- The 5 s of a verdict include the window of 2 s that first showed the holder behind, although the fault may have begun within it. Verdicts came 4.7 s after a slowdown by 20 (24017005), and 4.1 s after a stall (24017183). The checker found those disks slow 0.1 s and 0.6 s later. A later verdict was not tried.
- One of two slow disks among three is found slow (92027966). The cause is not established; an idle holder's last rate may be too high.
- Underestimated streams on a faulty host can exceed the budget. Charging half of it there too would be exact, but a job of many gzip files would replace a slow host two maps at a time, and not at all once half of the budget is spent. A delay without limit is worse than backups in idle slots, so that was rejected. Five such streams cost 2.5 times the budget in the expected failure.
- Seed 24000438 is an error of the checker. After a rollback of the state, a new job adopted a run, which was deleted before that job's first assignment. The checker credited the loss to the forgotten job.

## The checker

- A disk is slow at a fifth of the median holder's speed over 5.5 s, or once it has stalled a rebalancing query for 4.4 s while most disks work, which is the manual's rule of the probe. It was compared with the fastest disk, and slow after a stall of 3.5 s. Absent workers are not counted (92011305).
- That is also evaluated at each repeated assignment, since a read may be pending only between two samples (22016395).
- An attempt has its true size. An optional one keeps its own: a later, required attempt of a file that had grown was charged in its place (91001001).
- A client repeats a submission that is refused because a file changed again during its comparison. That reply has its own wording now, which the checker did not know (92042490).
- A run continues after it exceeds the budget or the time limit, so that its output is checked.

## Cost

- One log record for each slow holder, every 30 s. `slow_verdicts` is an optional field of the log and the snapshot. `Hello` has a new field.
- A worker's first map or reduce waits for one log write, and so does not start while the log is unwritable.
- If all reduces wait for a holder that becomes slow, and its probe is on time, the verdict waits until the others serve again.
- Until a worker is known to be faulty, at most two compressed files have a backup at one time, and none once half of the budget is spent.

Of the 20,000 unused seeds from 24000000, four fail on dd2decf. 24000438, 24017005 and 24017183 repeat 1.5 times the budget, and 24001803 reruns 2 of 102 maps without a loss. Each ends with a correct output. They are expected failures, with the causes above.

A second independent review, by a model, found the checker no weaker than that of 1.2, with two reservations. The credit for a stall of 4.4 s covered any pending read, whereas the manual's rule covers only a rebalancing query. It now covers only that. Without any such credit, capacity seed 236 fails on a verdict that follows the manual: half of the disks hang during a query, so no median shows it. With the narrower credit, one of the 6,000 unused seeds from 31000000 fails. In 31005214, a verdict comes 4.6 s after a stall during the reduces; it passed with the wider credit, and is an expected failure. And seed 92042490 and capacity seeds 1092 and 3283 no longer reach the cases for which they were added.

Seed 24000438 passes now, and is among the seeds that must pass. The credit for evicted runs was suspected, but the seed's trace has no failed job and no eviction. The checker has no other new rule, so the seed has another run, and the checker's error remains without a test.
