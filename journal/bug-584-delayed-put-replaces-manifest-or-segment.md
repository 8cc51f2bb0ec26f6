# Bug 584: delayed PUT replaces manifest or segment

State: fixed

Class: loss

It is what release 2.0 left of [bug 57](bug-057-store-ignores-condition.md), as a model tester's review of the journal found.

[Bug 968](bug-968-store-that-ignores-conditions-loses-confirmed-entry.md) has the remainder.

## Symptom

On a store that ignores `If-None-Match` at times, a delayed PUT replaced a manifest or the last state segment, and a confirmed job was lost silently. If a segment followed, the state was corrupt.

## Cause

The replaced object was the only copy, and nothing but the condition kept another job's upload from the manifest.

## Fix

- On S3, the leader writes a segment with a client's command again as `N.CHECKSUM.copy` before it replies. No other writer has that name. A replay prefers the copy to another segment with the same predecessor, and a takeover that finds a copy at its own number starts again.
- A replaced lease is rebuilt from the next segment, as an epoch segment already was.
- After its manifest is complete, a publisher aborts all uploads of that name and reads it back. A rival's upload has then replaced it visibly, is aborted, or starts later and finds the manifest.

The review proposed to confirm a command only after a following segment. That costs the same request, and makes the loss an error instead of preventing it.

## Limits

A replaced segment with other records stops the next coordinator with `corrupt state log`, or is computed again if it is the last. Two live coordinators that both get a success for one number can both lead until the next. A publisher whose abort is refused, or whose reply is lost, has only the condition.

## Cost

On S3, one more PUT for each submission, change and cancellation, and two more requests for each commit. Earlier releases ignore the copies.

## Tests

- `StateLogCopyTest` and `LeaseThatADelayedTakeoverReplacedIsRestored` in `src/state_log/state_log_test.cc`
- `test_delayed_takeover_that_replaces_a_submission_loses_no_job` and `test_delayed_put_of_another_coordinator_loses_no_job` in `tests/faults/test_state_log_faults.py`
- `test_delayed_request_of_another_cluster_replaces_no_manifest` in `tests/faults/test_manifest_upload.py`
