# Bug 675: checksum file with deep path hangs sync

State: open

Class: hang

Cause: Search for checksum files

Known issue: One path of 50,000 components in a checksum file hangs the sync of all partitions, and keeps a core of the coordinator busy.

Found in release 2.0 by the model tester "guards".

## Tests

- `tests/reproductions/guards/bug_675_checksum_file_with_deep_path_hangs_sync.py`
