# Bug 512: correction after resend keeps old records

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "user". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.

## Symptom

After any resend of a file, even a deleted one, a correction of all its records is added to the old ones with status 0.

## Cause

A changed file whose old content had an alias counted as a late file.

## Fix

Only the sole holder of a source corrects it. Any other change waits for a step, which withdraws the old content or keeps both; see [the rules](dataset-verdicts.md).

## Cost

After a resend, a correction needs a step, and takes two versions.

## Tests

- `tests/reproductions/user/bug_512_correction_after_resend_keeps_old_records.py`
- `test_correction_of_a_file_whose_copy_is_archived_has_a_step` in `tests/datasets/test_dataset_verdicts.py`
- `test_recorded_admission_does_not_keep_both_contents_of_a_later_correction` in `tests/datasets/test_dataset_verdicts.py`
