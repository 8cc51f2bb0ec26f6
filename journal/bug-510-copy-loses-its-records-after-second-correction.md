# Bug 510: copy loses its records after second correction

State: fixed

Class: loss

Found in release 2.0 by the model tester "datasets".

## Symptom

If one of two equal files is corrected twice, the untouched one loses all its records with status 0.

## Cause

An overlapping correction retracted a source that had aliases, which then held nothing.

## Fix

Only the sole holder of a source corrects it; see [the rules](dataset-verdicts.md).

## Cost

After a resend, even a small correction needs a step.

## Tests

- `tests/reproductions/datasets/bug_510_copy_loses_its_records_after_second_correction.py`
- `test_withdrawal_for_a_correction_covers_the_copies`
