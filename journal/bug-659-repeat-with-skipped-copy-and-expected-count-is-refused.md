# Bug 659: repeat with skipped copy and expected count is refused

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "history".

## Symptom

With `--duplicate-files skip --expect-records N`, the identical command is refused until its job has skipped the copy.

## Cause

`compare_record_count` took the size of an unsealed job for final.

## Fix

Until the seal, which checks the count, an equal `--expect-records` suffices.

## Cost

None.

## Tests

- `tests/reproductions/history/bug_659_repeat_with_skipped_copy_and_expected_count_is_refused.py`
