# Bug 436: a run is dropped as its mount returns

State: fixed

Found when `test_job_waits_for_an_absent_scratch_mount_and_keeps_its_runs` failed once in CI.

## Symptom

One map ran again although its run was intact. The output was correct.

## Cause

The open failed with `ENOENT` while the mount was absent. When the worker then tested for an absent mount, it had returned.

## Fix

`ENOENT` for a run that exists after that test is transient.

## Test

`test_run_that_exists_again_after_a_failed_open_is_kept` injects the error. The run was lost before.
