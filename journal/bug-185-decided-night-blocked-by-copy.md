# Bug 185: a night in `commit_unknown` can be neither repeated nor cancelled

State: open

Known issue: If a night fails with `commit_unknown`, and the next night then sorts a copy of one of its files, its repeat is refused (status 2), and so is `cancel`. If the copy has its records in another order, the repeat publishes them a second time (status 4). Repeat such a night before the next one runs, or delete the next night's outputs and repeat both nights, the failed one first.

Found by the model tester "final2" (find 5), on bfb08d1. It is a regression: release 1.2 passes the tester's scripts.

## Symptom

On S3, a takeover and a foreign file failed a night after its commit decision. After the next night, each repeat said to cancel the job, and `cancel` said to submit it again.

## Cause

A decided commit takes no other input, because an earlier leader may still publish it. The repeat excludes the next night's output, so its listing lacks the copied file, and `has_same_selection` (`src/scheduler/jobs/job_admission.cc`) takes it for another job.

## Fix

None was attempted; the runbook gives the recovery. Attaching the repeat to the decided job would publish the copy in two outputs. A repair must make the next night account for the files of a decided job.

## Tests

`test_decided_night_is_published_after_the_next_night_has_sorted_a_copy` in `tests/known_bugs/test_known_superseded_commit.py` is the expected failure, for an exact copy. It also checks that the recovery leaves each record in one output. The reordered copy has no test.
