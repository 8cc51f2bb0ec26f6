# Bug 97: a continued job keeps the ranges that it discards

State: continued

What release 2.0 left of it is [bug 714](bug-714-continued-job-keeps-discarded-ranges.md).

In detail: on S3, or if the coordinator restarts at that moment, a job that is continued with another `--compression` or a corrected file keeps its old range files until it ends, so an output that fits can fail with `output_unwritable`. `cancel` the job, and repeat the command.

Found by the model tester "coordinator" (find 12), on 2b3457f.

## Symptom

An output of 1.8 MB failed on a disk of 12 MB, on every repeat.

## Cause

`clear_ranges` (`src/proto/persistent_state.cc`) forgets the accepted files. `src/scheduler/jobs/staging_cleanup.cc` deletes staged files only once the job is released.

## Fix

On POSIX, once a record that discards the accepted files is durable, the job prepares its staging directory again, which deletes exactly those files before any task starts. A published file has a link of its own, so no delay of that deletion can harm an output. The list is not logged.

Rejected: deleting whatever is not accepted, since a paused leader would delete its successor's ranges. S3 is left out, because a staged file there is the published one. A delayed DELETE could hit a file that a restored state has accepted and published.

## Cost

One `unlink` for each discarded file.

## Tests

`test_continued_job_deletes_the_ranges_that_it_discards` in `tests/faults/test_output_faults.py` failed with a full disk before the fix, for both changes. The original script passes. The S3 form is an expected failure in `tests/known_bugs/test_known_coordinator.py`.
