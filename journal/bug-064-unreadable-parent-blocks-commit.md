# Bug 64: a permanent error of the last fsync blocks the cluster

State: open

Known issue: If the output's parent directory is writable but not readable, a repeated job stays in `commit`, refuses `cancel`, and blocks all other jobs. Give the coordinator's user read access to that directory.

Found by the model testers "coordinator" (find 6) and "storage" (find 10), on 2b3457f.

## Symptom

The first command failed with `output_unwritable`. Its repeat renamed the output, and then reported "storage is unavailable" with `EACCES` without end.

## Cause

`create_directories` (`src/storage/posix_publishing.cc`) skips the parent's `fsync` for an existing staging directory, but the commit needs it. `confirm_manifest` (`src/coordinator/output_operation.cc`) treats each of its errors as an outage, which is retried without a timeout.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_coordinator.py`: `test_output_in_an_unreadable_directory_does_not_block_the_cluster`. It does not check `cancel` or the queued job.
