# Bug 554: reader returns unsynced version

State: open

Class: wrong answer

Cause: Durability of a dataset's log

Known issue: A reader returns a version that is not synced yet, and after a power loss that number names other records.

Found in release 2.0 by the model tester "core-leads".

## Tests

- `tests/reproductions/core-leads/bug_554_reader_returns_unsynced_version.py`
