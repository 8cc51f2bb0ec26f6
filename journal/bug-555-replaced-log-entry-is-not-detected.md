# Bug 555: replaced log entry is not detected

State: fixed

Class: loss

It is what release 2.0 left of [bug 57](bug-057-store-ignores-condition.md), as a model tester's review of the journal found.

[Bug 968](bug-968-store-that-ignores-conditions-loses-confirmed-entry.md) has the remainder.

## Symptom

If the newest log entry is replaced by a competing one, its confirmed change is gone and `read --strict` passes, since receipts have no checksum.

## Cause

A receipt was empty, and no later entry has the checksum of the newest one.

## Fix

A receipt has its entry's checksum, which every opening compares. On S3 it is a part of the name, because a store that replaces the entry may replace the receipt too. The loss becomes an error; no client can prevent it.

## Cost

On S3, a listing replaces a HEAD request, and release 2.0 does not see the new receipts. Its own receipts have no checksum.

## Tests

- `tests/reproductions/known/bug_555_replaced_log_entry_is_not_detected.py`
- `ReceiptShowsThatTheNewestEntryWasReplaced` in `src/dataset/log_test.cc`
