# Bug 910: the change feed fails after a rebuild and a later correction

State: fixed

Class: broken promise

Found by the ledger test, as the remainder of [bug 728](bug-728-change-feed-fails-after-rebuild.md).

## Symptom

The read exits with an error that names a deleted output, and returns no wrong record. In both histories, the rebuilt output has held exactly the tag's records.

## Cause

The feed took an output for present unless the log had released it, but the log learns of a deletion only if the rebuild reuses that path. And a tag did not protect the rebuilt output from vacuum.

## Fix

The feed checks the manifests of the superseded outputs that it needs before it chooses the version to compare with. Vacuum keeps the rebuild of a tagged output that was deleted.

## Cost

One more read of each such manifest. The rebuilt output takes its space until the tag moves.

## Tests

`test_feed_survives_a_rebuild_and_a_correction` in `tests/ledger/test_ledger.py`.
