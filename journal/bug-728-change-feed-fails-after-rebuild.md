# Bug 728: change feed fails after rebuild

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "user".

## Symptom

After a damaged night is rebuilt as advised, `read --since` fails for good from every earlier tag.

## Cause

The feed required every output of the earlier version, also of partitions without a change.

## Fix

From a tagged version it requires only the outputs that it reads. An untagged, vacuumed version still fails at once.

## Cost

None. If records were retracted from the deleted output after the tag, they are gone, and the feed fails.

## Tests

- `tests/reproductions/user/bug_728_change_feed_fails_after_rebuild.py`
