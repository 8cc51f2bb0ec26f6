# Bug 71: a commit waits for a large worker to compare a file

State: fixed

Found by the model tester "history" (find H10), on 2b3457f.

## Symptom

All ranges were accepted, and a smaller worker was idle. The job still waited after 16 minutes to compare a file of 100 KB.

## Cause

`VersionComparison::create_policy` (`src/scheduler/jobs/version_comparison.cc`) asks for the plan's slot size. `PlanStage::check_worker_memory` (`src/scheduler/jobs/plan_stage.cc`) makes no new plan during the commit.

## Fix

A comparison sorts nothing, so it takes an equal share of any worker's arena. It still grows for a large zstd window, and the job fails with `plan_impossible` if no worker can decode that.

Rejected: planning the job again, which would discard every range to read one file.

## Cost

None.

## Tests

`test_commit_compares_a_resent_file_without_the_large_worker` compares 150 MB on a worker of 16 MiB. On 2b3457f the job stayed in `commit`. The original script passes.
