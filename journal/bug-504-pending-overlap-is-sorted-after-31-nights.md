# Bug 504: pending overlap is sorted after 31 nights

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "user".

## Symptom

A pending or acknowledged overlapping copy is sorted with status 0 once later nights push its original out of the window of 31 partitions, which doubles its records.

## Cause

Each sync classified the file again, and compared it only with the 31 nearest partitions.

## Fix

A recorded overlap holds for its content, at any URL of the series; see [the rules](dataset-verdicts.md).

## Cost

None.

## Tests

- `tests/reproductions/user/bug_504_pending_overlap_is_sorted_after_31_nights.py`
- `test_overlap_follows_its_content_after_the_source_has_been_restored_and_deleted` in `tests/datasets/test_dataset_verdicts.py`
- `test_touched_copy_keeps_its_acknowledgement_among_many_late_files` in `tests/datasets/test_dataset_verdicts.py`
