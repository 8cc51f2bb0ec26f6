# Bug 162: draining the large workers discards the accepted ranges at once

State: fixed

Found by the model tester "core" (find 17), on 2b3457f.

## Symptom

The replacement joined 3 s after the drain, and over 1,000 accepted ranges were written again.

## Cause

`PlanStage::check_worker_memory` (`src/scheduler/jobs/plan_stage.cc`) ignores draining workers, but its timeout counts from the last join or departure, and the start of a drain is neither.

## Fix

The timeout starts when the usable workers are first all too small, whatever the cause; see [bug 78](bug-078-losses-postpone-shortage.md).

## Cost

None.

## Tests

`ShortageTest.DrainOfTheLargeWorkerStartsTheTimeoutForANewPlan` has accepted ranges, and checks the 15 minutes from both sides. Before the fix, the plan was discarded at once. The original script passes.
