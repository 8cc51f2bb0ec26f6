# Bug 78: each lost worker postpones the failure of a job that cannot fit

State: fixed

First recorded in [audit-of-promises.md](audit-of-promises.md), and listed as open by the model tester "known", on 2b3457f.

## Symptom

With one worker killed every 20 s, a job of twice the scratch size was still `running` after 90 s.

## Cause

`ExecutionContext::report_shortage` (`src/scheduler/jobs/execution_context.cc`) counts from the last join or departure, not from the start of the shortage.

## Fix

Each shortage has its own timer, which starts with it (`ShortageTimer`). Departures have no effect. A join restarts the timer, since more workers may follow, but only once for each worker: one that kept restarting also postponed the failure without limit.

The same mistake was in `TaskSet`: any recent departure postponed a task's final failure. It now waits only for a departed worker that has the memory for the task, and has not failed it.

## Regression

The model tester "waits2" found that the timer ran while no worker was connected, so the first worker to return failed the job. That time no longer counts. `ShortageTest.TimeWithoutWorkersDoesNotCount` failed before, and the tester's script passes.

## Cost

On a cluster that has not changed for 30 s, a job that cannot fit failed at once. It now waits the 30 s that the runbook gives for adding workers. `sort`, which knows its worker count, still fails at once.

## Tests

`ShortageTest.DeparturesDoNotPostponeTheFailure`, for full scratch, memory and failed scratch, and `ShortageTest.RestartingWorkerPostponesTheFailureOnce`. Before the fix, each job was still running. The original script passes.
