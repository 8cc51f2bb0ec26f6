# Bug 627: repeated merge drops inherited late files

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "input".

## Symptom

Repeating the `sort` of a merge drops its inherited late files from the report.

## Cause

A manifest's lists mix the job's own entries with inherited ones, and the repeated command replaced both by its own.

## Fix

The entries that the listing still inherits remain, also in `changed_files` and `input_warning`.

## Cost

None.

## Tests

- `tests/reproductions/input/bug_627_repeated_merge_drops_inherited_late_files.py`
