# Bug 126: with `--detach`, an unpublished late output counts as complete

State: fixed

Found by the model tester "operations" (find 19), on 2b3457f.

## Symptom

Without verification, the command exited 0 while its late job was only accepted.

## Cause

Only the night's first job was checked for the state `succeeded`.

## Fix

One function, `check_job`, checks every job.

## Cost

None.

## Tests

In `tests/integration/test_nightly_options.py`: `test_detached_late_job_is_not_complete` got exit status 0 before the fix. The original script passes.
