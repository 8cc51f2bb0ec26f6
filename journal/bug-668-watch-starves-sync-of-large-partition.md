# Bug 668: watch starves sync of large partition

State: open

Class: hang

Cause: Starvation

Known issue: A watch that keeps committing to one night can make the sync of another, large night plan again and again without beginning.

Found in release 2.0 by the model tester "limits".

## Tests

- `tests/reproductions/limits/bug_668_watch_starves_sync_of_large_partition.py`
