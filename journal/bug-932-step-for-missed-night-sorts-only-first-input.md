# Bug 932: step for missed night sorts only first input

State: fixed

Class: wrong answer

Found by a model tester of the fixes. Release 2.0 has no such step.

## Symptom

With several `--input` templates, the printed step for a `missed` night sorts only the first input, exits with 0, and `read --strict` accepts the incomplete night.

## Cause

`add_missed_entry` in `sync/partition_plan.cc` and `add_gap` in `sync/partition_gaps.cc` record only the first input, and `make_missed_request` in `sync/recorded_targets.cc` takes the inputs from that entry. The next full sync sorts the other inputs' files, or reports those with equal names as `ambiguous`.

## Fix

The step also takes the inputs that the newest partition's templates give the night.

## Cost

None.

## Tests

- `tests/reproductions/dataset-leads/bug_932_step_for_missed_night_sorts_only_first_input.py`
