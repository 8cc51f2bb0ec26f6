# Bug 101: an S3 object that is deleted and sent again is called unreadable

State: open

Known issue: An S3 object that is deleted and uploaded again with equal bytes during the maps fails the job with `input_unreadable`, or is omitted under `--max-bad-files`. Repeat the nightly command, and overwrite objects without deleting them first.

Found by the model tester "input" (find 9), on 2b3457f.

## Symptom

The object's map failed three times within a second. It counted as bad although the seal's listing showed it.

## Cause

Its ETag is unchanged, so `InputSeal::handle_listing` (`src/scheduler/jobs/input_seal.cc`) sees no difference, and keeps the earlier failure without another attempt.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_input.py`: `test_object_that_is_deleted_and_sent_again_during_the_maps_is_sorted`. It does not cover `--max-bad-files`.
