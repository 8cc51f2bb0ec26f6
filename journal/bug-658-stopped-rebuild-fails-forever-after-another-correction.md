# Bug 658: stopped rebuild fails forever after another correction

State: fixed

Class: hang

Found in release 2.0 by the model tester "datasets".

## Symptom

If another file of the night is corrected after a rebuild's job has stopped, every later sync fails until the job is cancelled, which no message says.

## Cause

A new transaction continued the stopped job of an earlier one, which keeps its files once it has written ranges.

## Fix

Before a transaction that supersedes outputs begins, the command cancels a stopped job for its path that has written ranges.

## Cost

A rebuild starts again after an abort or a change of its plan. Its own transaction still continues it.

## Tests

- `tests/reproductions/datasets/bug_658_stopped_rebuild_fails_forever_after_another_correction.py`
