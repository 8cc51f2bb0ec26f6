# Bug 819: cancelled withdrawal is repeated under another path

State: fixed

Class: loss

Found in release 2.0 by the model tester "core".

## Cause

`sync/partition_sync.cc` recognizes the ended work only by its output path. The withdrawal had `NAME-revision-2`, and its next plan takes the freed `NAME-revision-1`. By the code, a correction does the same, and so does any work if a compaction takes the freed path, or if the abort precedes the job's acceptance.

## Symptom

If a compaction is ended with it, a waiting command begins its cancelled or aborted withdrawal again, and the records leave with status 0.

## Cause

A command recognized its aborted work only by the output path, which the next plan may change.

## Fix

Once its revision has ended without success, a command begins no other revision of that partition.

## Cost

None.

## Tests

- `tests/reproductions/history/bug_819_cancelled_withdrawal_is_repeated_under_another_path.py`
