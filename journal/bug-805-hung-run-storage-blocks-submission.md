# Bug 805: hung run storage blocks submission

State: open

Class: hang

Cause: Hung mounts

Known issue: While the mount of `--run-storage` hangs, no job with that option starts, although scratch suffices.

Found in release 2.0 by the model tester "operator".

## Cause

`inspect_submission` (`src/coordinator/submission.cc`) calls `check_run_storage` (`src/storage/run_directory.cc`) without a timeout, and the client resolves the path first. By reading, four such submissions take all of `kMaxInspectionCount` (`leader.cc`), and block all others.

## Tests

- `tests/reproductions/operator/bug_805_hung_run_storage_blocks_submission.py`
