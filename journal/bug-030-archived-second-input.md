# Bug 30: with two inputs, archiving one hides the late files of the other

State: fixed

Found by the model tester "operator" (find 15), on 2b3457f.

## Symptom

The script said that the first input no longer existed, and exited 0 with its late file in no output.

## Cause

The reason `no_files` meant that exactly one URL matched nothing, and the script took it for the whole input. With both inputs archived there was no reason, so that ordinary case gave exit status 4.

## Fix

`no_files` now means that no URL matches a file, and a list of refusals keeps a reason that all of them have. A partly archived night gives exit status 4, like a partly emptied directory. Dropping the absent URL in the script was rejected: it may be a missing mount, and URLs also come from `--input-list`.

## Cost

A night's inputs must be archived together.

## Tests

In `tests/integration/test_nightly_window.py`: `test_night_with_two_inputs_must_be_archived_whole` got exit status 0 before the fix. It ends with the ordinary case. The original script passes.
