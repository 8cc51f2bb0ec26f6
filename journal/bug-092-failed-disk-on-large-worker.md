# Bug 92: a failed disk on the large worker fails a job that a smaller one could run

State: fixed

Found by the model tester "datapath" (find 9), on 2b3457f.

## Symptom

The job failed within a second, and so did each repeat. The healthy worker got no task.

## Cause

`TaskSet::has_failed_on_all_workers` (`src/scheduler/tasks/task_set.cc`) skips workers that are too small for the plan. `PlanStage::check_worker_memory` plans again only if no large worker is connected.

## Fix

Before a scratch error fails a job, `PlanStage::replan_after_scratch_error` looks for a worker that the plan leaves out. If there is one, the job is planned again without the large workers. They still get tasks, and finished maps are kept.

A new plan discards accepted ranges, whereas a repaired worker can continue them. A job that has some therefore first waits 15 minutes, as it does for lost large workers. The first fix let it fail.

## Cost

If the small workers do not help, a shortage fails the job 30 s later for each new plan. The job keeps the smaller plan. With ranges, it takes 15 minutes longer to fail, and loses those ranges.

## Tests

In `tests/faults/test_remaining_workers.py`, `test_small_worker_replaces_a_large_one_whose_disk_has_failed` ended with `scratch_failed` before, and in `test_job_fails_once_the_small_worker_has_failed_too` the small worker got no task. The original script passes.

`test_job_with_ranges_waits_for_the_disk_of_its_large_worker` in `tests/faults/test_scratch_recovery.py` failed with the first fix. `JobWithRangesIsPlannedForSmallWorkersAfterFifteenMinutes` in `src/scheduler/capacity_test.cc` covers the new plan, for a failed and for a full disk.
