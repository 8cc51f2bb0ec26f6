# Bug 552: local sync commits beneath absent mount

State: fixed

Class: loss

Found in release 2.0 by the model tester "storage".

## Symptom

A sync without a coordinator commits beneath the dataset's absent mount with status 0, and the night is gone after the remount.

## Cause

Only a coordinator's state had the used mounts, and that of local processes is deleted with each command.

## Fix

Local processes record the mounts at, above and below the root in `~/.local/state/rangesort`, and check them before they start and before a dataset is created. The log cannot hold that record, since it may be on the absent mount.

## Cost

One small file for each root that involves a mount. A user or host that has never run a local job there, or has no `HOME`, has no record.

## Tests

- `tests/reproductions/storage/bug_552_local_sync_commits_beneath_absent_mount.py`
