# Bug 559: coordinator outage drops exclusion of night

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "operator".

## Symptom

If the coordinator is down during a night's command, the next night's sorts it without its `--exclude`, with status 0.

## Cause

Options reached the log only with `begin`, which needs the cluster.

## Fix

A command records its declarations before it works on any partition. See [the decision](dataset-declarations.md).

## Cost

One more log entry for each night.

## Tests

- `tests/reproductions/operator/bug_559_coordinator_outage_drops_exclusion_of_night.py`
- `test_exclusion_is_recorded_although_an_earlier_night_stops_the_command` and `test_night_without_files_is_missed_and_keeps_its_exclusion` in `tests/datasets/test_dataset_declarations.py`
