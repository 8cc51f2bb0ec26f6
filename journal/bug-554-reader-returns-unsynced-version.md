# Bug 554: reader returns unsynced version

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "core-leads".

## Symptom

A reader returns a version that is not synced yet, and after a power loss that number names other records.

## Cause

An entry is visible before its directory is synced, and only four callers synced an entry that they had not written.

## Fix

`Log` returns only durable versions: if the newest entry has no receipt, which follows its `fsync`, it syncs the directory. The callers' own calls are deleted.

## Cost

Two more `stat` calls and one small read for each opening on a file system. A reader that may not open the directory cannot sync it.

## Tests

- `tests/reproductions/core-leads/bug_554_reader_returns_unsynced_version.py`
