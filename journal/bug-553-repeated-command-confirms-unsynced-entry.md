# Bug 553: repeated command confirms unsynced entry

State: fixed

Class: loss

Found in release 2.0 by the model tester "storage".

## Symptom

A repeated command confirms a log entry that its killed predecessor had not synced, and a power loss then undoes the change.

## Cause

An entry is visible before its directory is synced, and only four callers synced an entry that they had not written.

## Fix

`Log` returns only durable versions: if the newest entry has no receipt, which follows its `fsync`, it syncs the directory. The callers' own calls are deleted.

## Cost

Two more `stat` calls and one small read for each opening on a file system. A reader that may not open the directory cannot sync it.

## Tests

- `tests/reproductions/storage/bug_553_repeated_command_confirms_unsynced_entry.py`
