# Bug 101: an S3 object that is deleted and sent again is called unreadable

State: fixed

Found by the model tester "input" (find 9), on 2b3457f.

## Symptom

The object's map failed three times within a second. It counted as bad although the seal's listing showed it.

## Cause

Its ETag is unchanged, so `InputSeal::handle_listing` (`src/scheduler/jobs/input_seal.cc`) sees no difference, and keeps the earlier failure without another attempt.

## Fix

A map that finds an object absent still fails, and is tried on other workers, but reports no bad file. If the seal's listing then shows the pinned version, the job repeats the map, as for a stale cache. If the listing lacks the object, the input has changed, as before.

POSIX files keep the old rule: a new file has another version, so a listed file that workers cannot find is unreadable for them.

## Cost

Each repetition counts towards the job's limit of input changes.

The model tester "input3" (find 2) showed that `--max-bad-files` no longer covered an object that is always listed but never served. After a 404, the worker now lists that key and reads it again; if it is listed and still absent, it is a bad file. `test_object_that_is_listed_but_never_served_is_a_bad_file` failed before.

## Tests

`test_object_that_is_deleted_and_sent_again_during_the_maps_is_sorted` in `tests/integration/test_input_acceptance.py` failed before, with and without `--max-bad-files`. The original script passes.
