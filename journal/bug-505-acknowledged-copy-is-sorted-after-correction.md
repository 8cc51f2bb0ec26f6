# Bug 505: acknowledged copy is sorted after correction

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "user".

## Symptom

An acknowledged cut copy is sorted with status 0 when its original is corrected or withdrawn, so the removed records return.

## Cause

The search for overlaps left out retracted sources, and the classification ignored the recorded entry.

## Fix

A recorded overlap holds for its content, and the search includes replaced and withdrawn sources.

## Cost

Withdrawing an original no longer releases its grown copy: the step's second command does. A resend of replaced content is pending.

## Tests

- `tests/reproductions/user/bug_505_acknowledged_copy_is_sorted_after_correction.py`
- `test_cut_copy_after_a_correction_of_all_records_is_pending` in `tests/datasets/test_dataset_verdicts.py`
- `test_revert_applies_after_three_corrections` in `tests/datasets/test_dataset_verdicts.py`
