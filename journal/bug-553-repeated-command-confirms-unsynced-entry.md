# Bug 553: repeated command confirms unsynced entry

State: open

Class: loss

Cause: Durability of a dataset's log

Known issue: A repeated command confirms a log entry that its killed predecessor had not synced, and a power loss then undoes the change.

Found in release 2.0 by the model tester "storage".

## Tests

- `tests/reproductions/storage/bug_553_repeated_command_confirms_unsynced_entry.py`
