# Bug 728: change feed fails after rebuild

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "user".

## Symptom

After a damaged night is rebuilt as advised, `read --since` fails for good from every earlier tag.

## Cause

The feed required every output of the earlier version, also of partitions without a change.

## Fix

From a tagged version it requires only the outputs that it reads. If one of those was deleted, it compares with the version of the rebuild, provided that has the same sources; the ledger test found that case. An untagged, vacuumed version still fails at once.

## Cost

None. The feed still fails if the records to delete exist nowhere: the correction preceded the deletion or came with the rebuild.

## Tests

- `tests/reproductions/user/bug_728_change_feed_fails_after_rebuild.py`
- `test_feed_from_a_tag_survives_rebuilds_and_a_later_correction` in `tests/datasets/test_dataset_feed.py`
