# Bug 99: sort with a lower --memory starts from zero

State: continued

What release 2.0 left of it is [bug 689](bug-689-lower-memory-writes-ranges-again.md).

In detail: an interrupted `sort` with a much lower `--memory` keeps its runs, but writes its finished ranges again if they are too large to merge in that memory. It then still leaves new files late. Repeat it with the original `--memory` to keep them.

First recorded in [manual.md](manual.md), and listed as open by the model tester "known", on 2b3457f.

## Symptom

After 56 of 64 ranges, the repeat with 64 MiB instead of 256 MiB exited with status 2. With `--restart`, it wrote all 64 again.

## Cause

`check_worker_memory` (`src/cli/sort_command.cc`) refused workers that were too small for the logged plan. No plan could be changed for less memory and keep its ranges.

## Fix

No larger worker can join a `sort`, so `PlanStage::replan_local_job` adapts the plan at once:

1. If each window of a sealed job fits in a whole arena, and each range within the S3 upload limit, only the tasks' memory changes (`try_shrink_plan`). The job keeps its ranges.
2. Otherwise the plan is discarded, as a cluster does after its timeout. The job keeps its runs.
3. If no new plan is possible, the job fails with `plan_impossible`. A sealed job then keeps its ranges for a repeat with more memory.

A range that does not fit could be kept by dividing the other ranges into smaller windows. That needs query rounds with fixed outer cuts, which the rebalancer lacks, and was not built. Default ranges of a large input fill a task's memory, so they usually take the second path. A cluster's jobs are unchanged.

The model tester "memory3" matched 129 random series with an independent sort, and found three faults of this change (`job_admission.cc`). One command with too little memory for a zstd window, after lost scratch, made the next discard the written ranges (find 2); a sealed job now keeps its plan after any `plan_impossible`. A resumed `sort` to S3 advised more ranges, and then ignored `--ranges` (find 3); after that error, a job now takes an explicit other value. A new file stays late although all ranges were discarded (find 4). That remains: the submission chooses the files before any worker has reported its memory. The change stays, since 1.2 offered only `--restart`, which discards the runs too.

## Cost

After the first path, a worker runs one task at a time, also if `--memory` is later raised by less than a task's size. A `--memory` that is too low by mistake can cost the written ranges, where it was refused before. The log has no new field: a `PlanChange` of a sealed job, which no release wrote, replaces only the plan.

## Tests

The first cases of `tests/integration/test_lower_memory.py` failed before with exit status 2. `test_interrupted_sort_resumes_with_less_memory` replaces the test of the refusal. The original script passes, with 8 further uploads. Its last two tests failed before the fixes of finds 2 and 3, whose scripts pass. The rest has the expected failures `test_sort_keeps_a_written_range_that_exceeds_its_lower_memory` and `test_sort_that_discards_its_ranges_takes_a_new_file`.
