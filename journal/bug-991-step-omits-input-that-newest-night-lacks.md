# Bug 991: step omits an input that the newest night lacks

State: fixed

Class: wrong answer

Found by a model tester of the fixes. Release 2.0 has no such step. It is a remainder of bug 932.

## Symptom

The step for a `missed` night leaves out each `--input` for which the newest night has no directory. It exits with 0, and `--strict` passes.

## Cause

The log did not say which templates are current, so the step inferred that from the newest night's directories. It also took a former template that had one.

## Fix

Each command for the newest partition marks its templates as current, and the others of its series as not. A step takes the current ones, and separates them as a full sync does. The inference remains only for a log in which no command has marked them.

## Cost

The optional member `is_current` of a recorded template.

## Tests

- `tests/reproductions/dataset-leads/bug_991_step_omits_input_that_newest_night_lacks.py`
- `test_missed_night_is_continued_with_exactly_the_current_templates` in `tests/datasets/test_dataset_series.py`
