# Bug 529: nightly ignores late file after input move

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "operator".

## Symptom

After the input has moved, the nightly command ignores late files of earlier nights with status 0, and those nights are `complete`.

## Cause

The input of an earlier night was dropped with a notice if it had none of that night's files.

## Fix

Each of its files is pending as `ambiguous`, until `move-input`, `separate-inputs` or an acknowledgement.

## Cost

If the template that a nightly command derives leads to unrelated files of an earlier night, they need one acknowledgement.

## Tests

- `tests/reproductions/operator/bug_529_nightly_ignores_late_file_after_input_move.py`
- `test_earlier_night_keeps_its_own_input`
