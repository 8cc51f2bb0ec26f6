# Bug 92: a failed disk on the large worker fails a job that a smaller one could run

State: partly fixed

Known issue: If scratch fails on all workers that have enough memory for the plan after the job has written a range, the job fails with `scratch_failed` although smaller workers are healthy. Repair or stop the faulty workers, and repeat the command.

Found by the model tester "datapath" (find 9), on 2b3457f.

## Symptom

The job failed within a second, and so did each repeat. The healthy worker got no task.

## Cause

`TaskSet::has_failed_on_all_workers` (`src/scheduler/tasks/task_set.cc`) skips workers that are too small for the plan. `PlanStage::check_worker_memory` plans again only if no large worker is connected.

## Fix

Before a scratch error fails a job, `PlanStage::replan_after_scratch_error` looks for a worker that the plan leaves out. If there is one, the job is planned again without the large workers. They still get tasks, and finished maps are kept.

A job with accepted ranges still fails, since a new plan would discard them, whereas a repaired worker can continue it.

## Cost

If the small workers do not help, a shortage fails the job 30 s later for each new plan. The job keeps the smaller plan.

## Tests

In `tests/faults/test_remaining_workers.py`, `test_small_worker_replaces_a_large_one_whose_disk_has_failed` ended with `scratch_failed` before, and in `test_job_fails_once_the_small_worker_has_failed_too` the small worker got no task. The original script passes. `test_small_worker_replaces_a_large_one_whose_disk_fails_after_a_range` in `tests/known_bugs/test_known_capacity.py` is the expected failure. No test has a large worker that is merely full.
