# Bug 806: drain waits for hung task of cancelled job

State: fixed

Class: hang

Found in release 2.0 by the model tester "operator".

## Symptom

`drain` never ended for a worker with a task in a hung mount, even after that task's job was cancelled.

## Cause

`Dispatcher::check_session` waited for every attempt, also for aborted ones that hang.

## Fix

A drain does not wait for a hung attempt: one that is aborted or stalled, and has made no progress for 30 s. The worker already exits without its blocked threads.

## Cost

A stalled attempt that would have resumed is lost, and its task runs on another worker.

## Tests

- `tests/reproductions/operator/bug_806_drain_waits_for_hung_task_of_cancelled_job.py`
- `PlacementTest.DrainWaitsForAnAbortedAttemptOnlyUntilItIsHung`
