# Bug 167: output storage without rename is not refused before the work

State: fixed

Found by the model tester "core" (find 11), on 2b3457f.

## Symptom

`--prepare` succeeded, and the night failed after every map had run.

## Cause

`probe_hard_link` (`src/storage/posix_publishing.cc`) tries only a link.

## Fix

Preparing the staging directory also renames a directory inside it.

## Cost

Three more system calls for each start of a job.

## Tests

`test_output_storage_without_rename_is_refused_before_any_map`, in `tests/faults/test_output_directories.py`, fails on 2b3457f.
