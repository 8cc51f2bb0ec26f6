# Bug 123: `--duplicate-files keep` for one night sorts another night's grown file again

State: fixed

Found by the model tester "operations" (find 2), on 2b3457f.

## Symptom

The grown file's first records were in two outputs, with exit 0 instead of 4.

## Cause

As in bug 122.

## Fix

With `--inherit-options`, `keep` applies only if that night's output has it too. It is never inherited, because it may have been the answer to one refusal. Never using `keep` for other nights was rejected: sites that always need it would have to sort each late file by hand.

## Cost

None beyond bug 122.

## Tests

In `tests/integration/test_nightly_options.py`: `test_keep_for_tonight_sorts_no_grown_file_of_another_night` got exit status 0 before the fix. `test_keep_for_every_night_applies_to_late_files` has the ordinary case. The original script passes.
