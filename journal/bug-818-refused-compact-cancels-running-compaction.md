# Bug 818: refused compact cancels running compaction

State: open

Class: broken promise

Cause: Export and compaction

Known issue: A `dataset compact` that is refused for its options cancels the running compaction, whose ranges are lost.

Found in release 2.0 by the model tester "core".

## Cause

`sync/compaction.cc` (`run_compaction`) aborts and cancels after every error that is not "unknown", also after the refusal of its own submission. `handle_refusal` in `sync/partition_sync.cc` waits for the job instead.

## Tests

- `tests/reproductions/history/bug_818_refused_compact_cancels_running_compaction.py`
