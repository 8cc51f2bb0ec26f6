# Bug 966: step for missed night inherits exclusion of only other night

State: fixed

Class: wrong answer

A model tester and a model reviewer listed it as the remainder of [bug 933](bug-933-missed-night-inherits-exclusion-of-another-night.md).

## Symptom

With one other partition, the step for a missed night leaves out the file that the other's own `--exclude` matches, with status 0. A night whose files no sync has seen inherits no exclusion, and so sorts files that the configuration excludes.

## Cause

The log does not say whether a pattern was configured or given for one night.

## Fix

In both cases the patterns are not inherited. If one matches a file, the partition is refused before anything is recorded, until the command has `--exclude` or `--end-exclusion`. Two or more partitions that all have a pattern still count as a configuration.

## Cost

One listing for each such pattern, and a refusal also where the pattern was configured.

## Tests

- `test_missed_night_is_refused_for_a_doubtful_exclusion` in `tests/datasets/test_dataset_series.py`
- `test_step_for_a_missed_night_inherits_no_exclusion_of_the_only_other_night` in `tests/known_bugs/test_known_silent_omissions.py`
