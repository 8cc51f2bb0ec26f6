# Bug 557: next night publishes night refused for its count

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "operator".

## Symptom

A night that `--expect-records` has refused is published, still cut, by the next night's command with status 0.

## Cause

The count was not recorded, and the commands of other nights had none.

## Fix

The partition's request keeps the count until its first commit. See [the decision](dataset-declarations.md).

## Cost

One more log entry for each night.

## Tests

- `tests/reproductions/operator/bug_557_next_night_publishes_night_refused_for_its_count.py`
- `test_expected_count_holds_until_the_first_commit` and `test_command_that_names_the_partition_changes_its_count` in `tests/datasets/test_dataset_declarations.py`
