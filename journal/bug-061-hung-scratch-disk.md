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

## Cost

A task can wait 30 s for a worker whose disk has just hung. If a task fails on all other workers, a disk that stalls for over 30 s now fails the job like a dead one; the job can be resumed.

## Tests

`HungWorkerTest` in `src/scheduler/capacity_test.cc`. Before the fix, the map was never assigned, the failing jobs kept running, and `blocked_reason` was empty. Both forms of the original script pass.

`simulator --capacity-faults` finds the bug with `tests/planted_bugs/wait_for_hung_worker.patch`: 18 of seeds 1 to 400 fail, 14 of them without progress and without a `blocked_reason` (2, 127, 128, 136, 211 and others). Seeds 1 to 2,000 pass without the patch. The new faults have runs of their own, so the other seeds draw the same faults as before.

At first, any number of disks could hang. Each stall of a majority waits out the documented 5 minutes, and several in a row exceeded the simulator's 900 s, so at most half of them hang now.

One of seeds 2,001 to 4,000 still exceeds that time (3283, on the commit that fixes bug 181). With 20 of 40 disks hung, stalled holders were found in waves 5 minutes apart, and the job had a `blocked_reason` meanwhile. The cause is not established; most of the remaining holders may have been hung each time.
