# Bug 162: draining the large workers discards the accepted ranges at once

State: open

Known issue: Draining all workers that have enough memory for a job's plan, while a smaller one remains, discards its ranges at once instead of after 15 minutes. Start the replacements before the drain.

Found by the model tester "core" (find 17), on 2b3457f.

## Symptom

The replacement joined 3 s after the drain, and over 1,000 accepted ranges were written again.

## Cause

`PlanStage::check_worker_memory` (`src/scheduler/jobs/plan_stage.cc`) ignores draining workers, but its timeout counts from the last join or departure, and the start of a drain is neither.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_scratch.py`: `test_drain_of_the_large_worker_starts_the_timeout_for_a_new_plan`. It checks the same rule for a job without accepted ranges, whose timeout is 30 s. The case with ranges would take 15 minutes.
