# Bug 933: missed night inherits exclusion of another night

State: fixed

Class: wrong answer

Found by a model tester of the fixes. Release 2.0 has no such step.

[Bug 966](bug-966-step-for-missed-night-inherits-exclusion-of-only-other-night.md) has the remainder.

## Symptom

The printed step for a `missed` night gives it the newest night's own `--exclude`, so its file of that name is left out with status 0.

## Cause

`make_missed_request` in `sync/recorded_targets.cc` copies the request of the newest other partition, and removes only its absolute exclusions. The step's commit records the relative ones for the missed night, although a pattern on a nightly command line applies only to its own night. The `--include` patterns and `--duplicate-files keep` are copied too.

## Fix

A night with files inherits only the patterns that all other partitions of the series have, and never `--duplicate-files keep`. For a night without files, or with one other partition, see [bug 966](bug-966-step-for-missed-night-inherits-exclusion-of-only-other-night.md).

## Cost

A configured pattern that is newer than the first night is not inherited.

## Tests

- `tests/reproductions/dataset-leads/bug_933_missed_night_inherits_exclusion_of_another_night.py`
