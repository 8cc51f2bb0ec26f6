# Bug 501: acknowledged change is applied by later correction

State: fixed

Class: loss

Found in release 2.0 by the model tester "user".

## Symptom

After a bad overwrite of a sorted file was acknowledged, `--changed-files replace` for another night's correction applies it too, and the good records leave with status 0.

## Cause

`classify_change` did not know of acknowledgements, while the reports hid the entry.

## Fix

A recorded verdict holds for its content; see [the rules](dataset-verdicts.md). `--changed-files replace` skips an acknowledged change until `dataset restore --file` names it.

## Cost

None.

## Tests

- `tests/reproductions/user/bug_501_acknowledged_change_is_applied_by_later_correction.py`
- `test_acknowledged_change_is_applied_only_after_its_restoration` in `tests/datasets/test_dataset_verdicts.py`
