# Bug 61: one hung scratch disk stops the job

State: fixed

Found by the model tester "datapath" (find 5), on 2b3457f.

## Symptom

The job stayed `running` with no attempt, and `workers` showed no problem. It succeeded once the faulty worker was stopped.

## Cause

Aborted attempts that block in the disk keep their slots (`SlotAllocator::compute_usage`). The worker's slow mark expires, and its empty scratch gives it the best rating. `TaskSet::try_assign_required_task` (`src/scheduler/tasks/task_set.cc`) then withholds the task from the others, without a timeout.

## Fix

An attempt is hung if it is stalled, or has not ended 30 s after its abort (`AttemptTable::is_hung`). A worker whose hung attempts leave no slot is blocked:

- No task waits for it, however well it is rated.
- It counts as having tried, as does a worker on which the task itself hangs. A job that fails on all other workers therefore fails, instead of repeating the task without limit.
- Plans, the sum of scratch and the waits for a larger worker leave it out. They all use `is_usable_worker`.

`workers` shows hung attempts as a `problem`. After 30 s without progress, `blocked_reason` names the first required task and its worker, or says why none can take it. It stays empty if a worker could take the task now, so that the simulator notices a wait without a cause.

The simulator then got disks that hang permanently, and found three more waits of this kind:

- A map tried one hung worker after another, each with twice the timeout (seed 245: 12 minutes for four attempts). A worker whose disk probe has taken 30 s is now the last choice for maps.
- The verdict "stalled" expired after 60 s, so a query alternated between two hung holders (seed 349). It now lasts while the probe is late.
- An unreadable file waited for the result of a second host, on which its map hung (seed 1728). Such a host no longer counts (`TaskSet::is_hung_on`).

Rejected: giving no maps to a worker with a late probe. The probing thread also deletes runs, which can take minutes on healthy disks.

Rejected: marking the worker slow while an attempt hangs. That also affects backups and the other workers of its host, and a slow worker still outranks one that has failed the task. Also rejected: closing its session. It would reconnect with the same attempts.

## Regression

The model tester "waits2" found that a disk that stalled for 30 s and recovered now failed a job, or made it omit an intact file, where 1.2 had succeeded. So only assignment and `blocked_reason` use the 30 s. Everything else above waits for `hang_timeout`, 5 minutes, which is also the time of a widespread stall. The 15 minutes of a storage outage were not tried: they equal the simulator's whole time for a job. A longer stall still has these effects, and the error does not name the stalled worker.

The same tester found that a job waited without limit for a hung holder whose input was deleted, as in 1.2. That wait now ends after `hang_timeout` too. In its script the job takes about 10 minutes, because a digest of the deleted file then hangs on that worker for another `hang_timeout`.

Three tests of `HungWorkerTest` asserted the verdict after 30 s. They now assert that it does not come before 5 minutes, and comes then. They and `JobWaitsFiveMinutesForTheHolderOfRunsWithUnreadableInput` failed before. The tester's four scripts with stalls of 50 to 100 s pass. The simulator now excuses `plan_impossible` for a stalled worker only after 5 minutes, not after one sample.

## Cost

A task can wait 30 s for a worker whose disk has just hung. A job that needs a permanently hung worker waits 5 minutes before it fails, omits a file or is planned again.

## Tests

`HungWorkerTest` in `src/scheduler/capacity_test.cc`. Before the fix, the map was never assigned, the failing jobs kept running, and `blocked_reason` was empty. Both forms of the original script pass.

`simulator --capacity-faults` finds the bug with `tests/planted_bugs/wait_for_hung_worker.patch`: 18 of seeds 1 to 400 fail, 14 of them without progress and without a `blocked_reason` (2, 127, 128, 136, 211 and others). Seeds 1 to 2,000 pass without the patch. The new faults have runs of their own, so the other seeds draw the same faults as before.

At first, any number of disks could hang. Each stall of a majority waits out the documented 5 minutes, and several in a row exceeded the simulator's 900 s, so at most half of them hang now.

One of seeds 2,001 to 4,000 still exceeded that time (3283, on the commit that fixes bug 181). With 20 of 40 disks hung, stalled holders were found in waves 5 minutes apart, and the job had a `blocked_reason` meanwhile. Reducers ask only some holders at a time, and each newly asked one started the 5 minutes again. A holder whose probe has been late for that long is now stalled after 30 s without a byte (`HungMajorityTest.DelaysTheJobOnlyOnce`).

Two more faults showed in capacity seeds. A pause of the coordinator counted toward the 30 s of a shortage (265, once `plan_impossible` was accepted only while no large worker is usable; `ShortageTest.PauseOfTheCoordinatorDoesNotCount`). And the brief retries of a failing map counted as progress, so a job that waited for a hung worker had no `blocked_reason` (92000001; `FailingTaskTest.BriefRetriesAreNoProgress`).
