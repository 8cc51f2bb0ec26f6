# Bug 821: failed compaction discards its ranges

State: open

Class: broken promise

Cause: Export and compaction

Known issue: A failed compaction is cancelled, so its repeat writes every range again.

Found in release 2.0 by the model tester "core".

## Cause

`sync/compaction.cc`.

## Tests

- `tests/reproductions/history/bug_821_failed_compaction_discards_its_ranges.py`
