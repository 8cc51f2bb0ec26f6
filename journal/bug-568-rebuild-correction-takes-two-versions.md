# Bug 568: rebuild correction takes two versions

State: open

Class: broken promise

Cause: Corrections

Known issue: For adopted outputs and with `--corrections rebuild`, a correction across two partitions is not atomic, and some versions have neither content.

Found in release 2.0 by the model tester "dataset-leads". It is what release 2.0 left of [bug 230](bug-230-correction-in-two-versions.md).

## Tests

- `tests/reproductions/dataset-leads/bug_568_rebuild_correction_takes_two_versions.py`
