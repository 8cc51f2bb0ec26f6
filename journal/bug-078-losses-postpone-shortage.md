# Bug 78: each lost worker postpones the failure of a job that cannot fit

State: open

Known issue: While workers keep leaving, a job that lacks scratch or memory waits instead of failing after 30 s. Its `blocked_reason` names the shortage: add workers, or `cancel` it.

First recorded in [audit-of-promises.md](audit-of-promises.md), and listed as open by the model tester "known", on 2b3457f.

## Symptom

With one worker killed every 20 s, a job of twice the scratch size was still `running` after 90 s.

## Cause

`ExecutionContext::report_shortage` (`src/scheduler/jobs/execution_context.cc`) counts from the last join or departure, not from the start of the shortage.

## Fix

Not attempted yet. The rule was only documented.

## Tests

Expected failure in `tests/known_bugs/test_known_capacity.py`: `test_worker_losses_do_not_postpone_the_failure_of_a_job_that_cannot_fit`. It covers scratch, not memory.
