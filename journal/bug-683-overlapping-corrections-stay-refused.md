# Bug 683: overlapping corrections stay refused

State: fixed

Class: hang

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Symptom

Two corrections whose new contents overlap stay refused, as do some whose source's last copy in another partition is gone.

## Cause

The advice named no command that admits a changed file, and the reason alternated between `changed` and `overlapping`. A source whose last copy was gone could not be retracted.

## Fix

The overlap of a changed file is recorded, and its step has both options. A withdrawal of the original needs none of its files.

## Cost

None.

## Tests

- `test_second_of_two_overlapping_corrections_has_a_step` in `tests/datasets/test_dataset_verdicts.py`
- `test_correction_of_a_file_whose_copy_is_archived_has_a_step` in `tests/datasets/test_dataset_verdicts.py`
