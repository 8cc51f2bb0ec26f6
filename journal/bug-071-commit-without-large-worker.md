# Bug 71: a commit waits for a large worker to compare a file

State: open

Known issue: If a file is sent again after the seal and the large workers then leave, the job waits in `commit` without limit. Start a worker with the memory that `blocked_reason` names.

Found by the model tester "history" (find H10), on 2b3457f.

## Symptom

All ranges were accepted, and a smaller worker was idle. The job still waited after 16 minutes to compare a file of 100 KB.

## Cause

`VersionComparison::create_policy` (`src/scheduler/jobs/version_comparison.cc`) asks for the plan's slot size. `PlanStage::check_worker_memory` (`src/scheduler/jobs/plan_stage.cc`) makes no new plan during the commit.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_capacity.py`: `test_commit_compares_a_resent_file_without_the_large_worker`. It waits 15 s, so it would not notice a fix that only adds the timeout of 15 minutes.
