# Bug 755: full disk reports published sort as failed

State: open

Class: broken promise

Cause: Full disks

Known issue: If the disk fills at the commit, `sort` and `dataset export` exit with 1 although they have published.

Found in release 2.0 by the model tester "storage".

## Tests

- `tests/reproductions/storage/bug_755_full_disk_reports_published_sort_as_failed.py`
