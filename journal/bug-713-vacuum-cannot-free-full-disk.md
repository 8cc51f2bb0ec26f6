# Bug 713: vacuum cannot free full disk

State: open

Class: broken promise

Cause: Full disks

Known issue: `vacuum` must append to the log first, so it fails on a full disk and frees nothing.

Found in release 2.0 by the model tester "core-leads".

## Tests

- `tests/reproductions/core-leads/bug_713_vacuum_cannot_free_full_disk.py`
