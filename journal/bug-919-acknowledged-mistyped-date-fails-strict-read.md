# Bug 919: acknowledged mistyped date fails strict read

State: fixed

Class: broken promise

Found by a model tester of the fixes. Release 2.0 records no such date, and the fixes of bugs 931 and 940 miss this case.

## Symptom

A mistyped future date that is acknowledged, as the manual advises, fails every `--strict` read of the dataset until that date has files.

## Cause

`is_given_up` (`src/dataset/pending_report.cc`) holds for a last partition that has never had a file, so readers warn of it. The step in that warning, `--allow-empty`, makes every date before it `missed`.

## Fix

A read of the whole dataset does not warn of a given-up partition that has never had a file, while no later partition of its series has had one (`is_given_up_beyond_end` in `src/dataset/output_selection.cc`). `dataset status`, and a read that selects the date, still report it.

## Cost

The newest night, if it has no files and is acknowledged, passes `--strict` on the root until a later night has files. Nothing tells it from a mistyped date.

## Tests

- `tests/reproductions/late-fixes/bug_919_acknowledged_mistyped_date_fails_strict_read.py`
- `test_given_up_date_without_files_is_a_gap_once_a_later_date_has_files` in `tests/datasets/test_dataset_declarations.py`
