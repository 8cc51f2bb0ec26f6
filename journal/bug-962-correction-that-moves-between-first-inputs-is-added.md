# Bug 962: correction that moves between first inputs is added

State: fixed

Class: wrong answer

A model reviewer listed it as the remainder of [bug 575](bug-575-undeclared-move-of-undated-input-keeps-old-records.md).

## Symptom

If a file moves between two separate inputs of a partition and is corrected there, the dataset holds both contents with status 0.

## Cause

The search for the corrections of a deleted file covered only its own directory.

## Fix

A new file with the name of a deleted source of its partition is `ambiguous` in any directory, unless that source counts as archived. If all files that were sorted with it have left its directory, the case is that of [bug 566](bug-566-renamed-correction-is-added-to-original.md).

## Cost

A false report, if one depot's files are deleted one by one while another depot delivers a late file of the same name. Archived directories cause none.

## Tests

- `test_correction_that_moves_between_two_first_inputs_is_not_added` in `tests/known_bugs/test_known_repeated_deliveries.py`
- `test_late_file_with_the_name_of_a_deleted_one_in_another_directory_is_pending` in `tests/datasets/test_dataset_verdicts.py`
