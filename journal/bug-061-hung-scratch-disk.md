# Bug 61: one hung scratch disk stops the job

State: open

Known issue: If a worker's scratch disk hangs while the other workers are nearly full, or one of their runs is damaged, the job waits without a `blocked_reason`. Stop the worker with the hung disk.

Found by the model tester "datapath" (find 5), on 2b3457f.

## Symptom

The job stayed `running` with no attempt, and `workers` showed no problem. It succeeded once the faulty worker was stopped.

## Cause

Aborted attempts that block in the disk keep their slots (`SlotAllocator::compute_usage`). The worker's slow mark expires, and its empty scratch gives it the best rating. `TaskSet::try_assign_required_task` (`src/scheduler/tasks/task_set.cc`) then withholds the task from the others, without a timeout.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_capacity.py`: `test_hung_scratch_disk_does_not_keep_a_map_from_the_healthy_worker`. It covers the damaged run, not the nearly full workers.
