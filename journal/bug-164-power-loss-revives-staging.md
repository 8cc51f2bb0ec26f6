# Bug 164: a power loss brings back the deleted staging directory

State: open

Known issue: A power loss of the output's file system just after a job can bring back `.OUTPUT.rangesort-JOB_ID`, which keeps the records' space and makes a merge by glob fail. Delete that directory if its job has succeeded.

Found by the model tester "core" (find 15), on 2b3457f.

## Symptom

The output was intact, and the status said `cleaned_up`. The staging directory was back with a link to every range, in 24 of 29 power losses after a success.

## Cause

`delete_staging` (`src/storage/posix_publishing.cc`) does not sync the parent directory before `cleaned_up` is logged. The cleanup is repeated only on S3.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_operations.py`: `test_deletion_of_the_staging_directory_is_synced_before_the_job_is_cleaned_up`. It looks for that `fsync` in a trace of the coordinator, and causes no power loss.
