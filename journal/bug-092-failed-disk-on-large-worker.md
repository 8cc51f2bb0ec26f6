# Bug 92: a failed disk on the large worker fails a job that a smaller one could run

State: open

Known issue: If scratch fails on all workers that have enough memory for the plan, the job fails with `scratch_failed` although smaller workers are healthy. Stop the faulty workers, and repeat the command.

Found by the model tester "datapath" (find 9), on 2b3457f.

## Symptom

The job failed within a second, and so did each repeat. The healthy worker got no task.

## Cause

`TaskSet::has_failed_on_all_workers` (`src/scheduler/tasks/task_set.cc`) skips workers that are too small for the plan. `PlanStage::check_worker_memory` plans again only if no large worker is connected.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_capacity.py`: `test_small_worker_replaces_a_large_one_whose_disk_has_failed`. It does not cover a large worker whose scratch is merely too small.
