# Bug 818: refused compact cancels running compaction

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "core".

## Cause

`sync/compaction.cc` (`run_compaction`) aborts and cancels after every error that is not "unknown", also after the refusal of its own submission. `handle_refusal` in `sync/partition_sync.cc` waits for the job instead.

## Symptom

A `dataset compact` that is refused for its options cancels the running compaction, whose ranges are lost.

## Cause

`compact` aborted the open compaction after every known error, also after the refusal of its own submission.

## Fix

It leaves a compaction alone while that has an unfinished job.

## Cost

None.

## Tests

- `tests/reproductions/history/bug_818_refused_compact_cancels_running_compaction.py`
