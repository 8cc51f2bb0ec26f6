# Bug 799: acknowledged copy blocks small correction

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "ledger-finds".

## Symptom

An acknowledged cut copy blocks a small correction of its original, and the advised `--allow-overlap` sorts both with status 0.

## Cause

The rejected copy counted as new once its source was about to be retracted, and the earlier name won.

## Fix

A recorded overlap holds for its content, so the copy takes no part in the comparison of new files.

## Cost

None.

## Tests

- `tests/reproductions/ledger-finds/bug_799_acknowledged_copy_blocks_small_correction.py`
- `pending copy blocks no correction` in `src/dataset/source_classification_test.cc`
