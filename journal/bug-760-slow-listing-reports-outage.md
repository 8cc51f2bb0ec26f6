# Bug 760: slow listing reports outage

State: fixed

Found in release 2.0 by the model tester "scale".

## Symptom

A commit whose listing of the input took over 10 s, or any operation on the output that took over 30 s, had the `blocked_reason` "storage is unavailable", although no request had failed. The runbook then advises restoring the store.

## Cause

The scheduler kept "has not ended yet" and "has failed" in one status, and printed both alike.

## Fix

`Context::has_failed_storage_request` tells them apart. The first is now "waiting for storage: the listing of the input has not ended after seconds=N". A hung mount gives the same text, since no program can tell it from a slow one. [Bug 773](bug-773-export-requests-every-range.md) removes the usual cause of slow listings.

## Cost

None. The timeouts are unchanged.

## Tests

- `tests/reproductions/scale/bug_760_slow_listing_reports_outage.py`
