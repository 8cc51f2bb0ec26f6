# Bug 115: `lost+found` in `--state` stops the coordinator

State: fixed

Found by the model tester "storage" (find 12), on 2b3457f.

## Symptom

On the root of an ext4 volume the coordinator ended with `Permission denied`.

## Cause

The recursive listing ignored errors only below names that start with `.` or `_`.

## Fix

It treats `lost+found` alike, as the input's listing does.

## Cost

None.

## Tests

`test_state_may_hold_an_unreadable_lost_and_found` fails on 2b3457f with that error. `storage/state_with_lost_and_found.py` passes.
