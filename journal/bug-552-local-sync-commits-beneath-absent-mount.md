# Bug 552: local sync commits beneath absent mount

State: open

Class: loss

Cause: Absent mounts

Known issue: A sync without a coordinator commits beneath the dataset's absent mount with status 0, and the night is gone after the remount.

Found in release 2.0 by the model tester "storage".

## Tests

- `tests/reproductions/storage/bug_552_local_sync_commits_beneath_absent_mount.py`
