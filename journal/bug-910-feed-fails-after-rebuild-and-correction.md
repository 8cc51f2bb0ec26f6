# Bug 910: the change feed fails after a rebuild and a later correction

State: open

Class: broken promise

Cause: Change feed

Known issue: After a night is rebuilt and then corrected, `read --since` an earlier tag can fail if the night had been corrected before, or once `vacuum` has run; read the feed and move the tag right after a rebuild.

Found by the ledger test, as the remainder of [bug 728](bug-728-change-feed-fails-after-rebuild.md).

## Symptom

The read exits with an error that names a deleted output, and returns no wrong record. In both histories, the rebuilt output has held exactly the tag's records.

## Tests

`test_feed_survives_a_rebuild_and_a_correction` in `tests/ledger/test_ledger.py`. While this bug is open, the ledger's seeds accept a refused feed after a rebuild, but no wrong one.
