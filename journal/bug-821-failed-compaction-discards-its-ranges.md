# Bug 821: failed compaction discards its ranges

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "core".

## Cause

`sync/compaction.cc`.

## Symptom

A failed compaction is cancelled, so its repeat writes every range again.

## Cause

`compact` aborted and cancelled after every known error.

## Fix

After a retryable failure it only releases the lease, if the inputs are still live.

## Cost

The open compaction keeps its inputs from `vacuum` until it is repeated or aborted. A sync aborts it, as it does an interrupted one.

## Tests

- `tests/reproductions/history/bug_821_failed_compaction_discards_its_ranges.py`
