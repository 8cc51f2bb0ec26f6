# Bug 713: vacuum cannot free full disk

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "core-leads".

## Symptom

`vacuum` must append to the log first, so it fails on a full disk and frees nothing.

## Cause

The release must be in the log before any deletion, or a concurrent tag could lose its version.

## Fix

After `ENOSPC`, vacuum deletes indexes of source tables, one at a time, until its entry fits. A reserve file was rejected: it would have to be recreated, and old datasets have none.

## Cost

Later syncs compute those indexes from their tables. Another writer may take the freed blocks first.

## Tests

- `tests/reproductions/core-leads/bug_713_vacuum_cannot_free_full_disk.py`
