# Bug 63: draining the only worker that can decode a file blocks the queue

State: fixed

Found by the model tester "history" (find H9), on 2b3457f.

## Symptom

The job stayed in `map` with no task and no `blocked_reason`, and the worker stayed `draining`.

## Cause

`MapStage::check_arena_sizes` (`src/scheduler/jobs/map_stage.cc`) counts the draining worker as large enough. `TaskSet::rate_worker` gives it no task, and its runs keep it connected.

## Fix

`check_arena_sizes` counts only usable workers (`is_usable_worker`), and only tasks without a running attempt. The job shows the required `--memory` in `blocked_reason`, and fails with `plan_impossible` after 30 s unless such a worker joins. The drain and the queue then continue.

The test showed a second wait: a run of the draining worker moved at most once, even if that attempt only found its worker too small. It now goes on to a larger worker.

Rejected: giving the map to the draining worker. With many such files its drain would last the whole job.

## Cost

None.

## Tests

`ShortageTest.DrainingWorkerDoesNotCountAsLargeEnoughToDecode` and `test_job_names_the_memory_that_only_a_draining_worker_has`. Before the fix, the job had no `blocked_reason` and did not fail, and the drain did not end. The original script passes.

`simulator --capacity-faults` finds the bug with `tests/planted_bugs/wait_for_draining_worker.patch`: 38 of seeds 1 to 400 fail without progress and without a `blocked_reason` (13, 16, 23, 25, 35 and others).
