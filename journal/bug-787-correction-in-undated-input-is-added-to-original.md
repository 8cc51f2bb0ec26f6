# Bug 787: correction in undated input is added to original

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.

[Bug 963](bug-963-correction-in-undated-input-is-added-without-option.md) has the remainder.

## Symptom

In an undated input, a correction of all records under a name that an earlier night used is sorted beside its original with status 0.

## Cause

A recorded URL counted only within its own partition, since depots reuse names.

## Fix

With `--changed-files replace`, other content under a recorded URL of an undated input is refused, unless the command names the one partition that has it (`check_undated_changes`). Without that option it is a new delivery: nothing tells it from a correction of all records.

## Cost

A schedule with reused names must not have `replace`. With it, the input is listed once more.

## Tests

- `tests/reproductions/dataset-leads/bug_787_correction_in_undated_input_is_added_to_original.py`
- `test_change_in_an_undated_input_is_replaced_only_in_a_named_partition`
