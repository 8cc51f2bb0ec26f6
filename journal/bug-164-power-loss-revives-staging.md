# Bug 164: a power loss brings back the deleted staging directory

State: fixed

Found by the model tester "core" (find 15), on 2b3457f.

## Symptom

The output was intact, and the status said `cleaned_up`. The staging directory was back with a link to every range, in 24 of 29 power losses after a success.

## Cause

`delete_staging` (`src/storage/posix_publishing.cc`) does not sync the parent directory before `cleaned_up` is logged. The cleanup is repeated only on S3.

## Fix

`delete_staging` syncs the parent directory once the staging directory is gone.

## Cost

One `fsync` of a directory for each job, after its success.

## Tests

`test_deletion_of_the_staging_directory_is_synced_before_the_job_is_cleaned_up`, in `tests/faults/test_output_directories.py`, fails on 2b3457f. It checks the system calls; the tester's power losses were not repeated.
