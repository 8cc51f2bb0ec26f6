# Bug 560: late sorted output doubles its sources

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

A sorted output among a night's late files is not refused, so its sources are in the dataset twice with status 0.

## Cause

A late job has `DUPLICATES_KEEP`, so that its claim decides about copies, and the listing took that for the user's option.

## Fix

The plan refuses new range files by the command's own option, and the job leaves out any that arrive after the plan. The implied option stays, since the engine would otherwise fail a late job for two equal files.

## Cost

A sorted output keeps all late files of its partition pending, as a refused name does.

## Tests

- `tests/reproductions/dataset-leads/bug_560_late_sorted_output_doubles_its_sources.py`
- `test_sorted_output_among_late_files_waits_for_a_step` in `tests/datasets/test_dataset_formats.py`
