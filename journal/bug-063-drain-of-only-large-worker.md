# Bug 63: draining the only worker that can decode a file blocks the queue

State: open

Known issue: Draining the only worker with enough memory for a file's zstd window blocks the job, the drain and the queue. Start another worker of that size, or stop the draining one so that the job fails.

Found by the model tester "history" (find H9), on 2b3457f.

## Symptom

The job stayed in `map` with no task and no `blocked_reason`, and the worker stayed `draining`.

## Cause

`MapStage::check_arena_sizes` (`src/scheduler/jobs/map_stage.cc`) counts the draining worker as large enough. `TaskSet::rate_worker` gives it no task, and its runs keep it connected.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_capacity.py`: `test_drain_of_the_only_worker_that_can_decode_a_file_does_not_block_the_job`. It does not check the drain or the queued job.
