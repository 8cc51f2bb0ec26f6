# Bug 183: an interrupted system call counts as a permanent error

State: fixed

Found by the model tester "commit2", once, in a recorded history with injected errors, on 39fb7c0.

## Symptom

`EINTR` of a `stat` in the commit's listing left a permanent `input_warning`.

## Cause

`get_status_code` (`src/base/status.cc`) had no case for it.

## Fix

It is transient, like `ETIMEDOUT`, so the operation is repeated.

## Tests

`StatusTest.InterruptedSystemCallIsTransient` failed before. The history was not repeated, and no tester has seen this fix.
