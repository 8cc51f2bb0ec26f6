# Bug 539: vacuum skips outputs of absent mount

State: open

Class: broken promise

Cause: Deletion of a dataset's outputs

Known issue: `vacuum` logs the outputs of an absent mount as deleted, so their withdrawn records stay on the disk for good.

Found in release 2.0 by the model tester "storage".

## Tests

- `tests/reproductions/storage/bug_539_vacuum_skips_outputs_of_absent_mount.py`
