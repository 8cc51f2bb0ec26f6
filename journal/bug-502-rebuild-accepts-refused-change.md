# Bug 502: rebuild accepts refused change

State: fixed

Class: loss

Found in release 2.0 by the model testers "datasets" and "operator".

## Symptom

Rebuilding a night whose file was truncated or overwritten applies that refused change without `--changed-files replace`, and its records leave with status 0.

## Cause

The planner and the transaction took a deleted output for a declaration to replace its changed files.

## Fix

Only `--changed-files replace` makes a source retractable. Without it, the rebuild is refused as for a deleted file.

## Cost

Such a rebuild needs the option.

## Tests

- `tests/reproductions/datasets/bug_502_rebuild_accepts_refused_change.py`
- `test_deleted_outputs_are_rebuilt_only_on_request_and_with_corrected_files`
