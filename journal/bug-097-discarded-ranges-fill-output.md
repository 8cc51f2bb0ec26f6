# Bug 97: a continued job keeps the ranges that it discards

State: open

Known issue: A failed job that is continued with another `--compression` or a corrected file keeps its old range files, so an output that fits can fail with `output_unwritable`. `cancel` the job, and repeat the command.

Found by the model tester "coordinator" (find 12), on 2b3457f.

## Symptom

An output of 1.8 MB failed on a disk of 12 MB, on every repeat.

## Cause

`clear_ranges` (`src/proto/persistent_state.cc`) forgets the accepted files. `src/scheduler/jobs/staging_cleanup.cc` deletes staged files only once the job is released.

## Fix

Not attempted yet. On S3, an earlier deletion must spare the files of a moved manifest (bug 10).

## Tests

Expected failure in `tests/known_bugs/test_known_coordinator.py`: `test_continued_job_deletes_the_ranges_that_it_discards`. It covers the compression, not the corrected file.
