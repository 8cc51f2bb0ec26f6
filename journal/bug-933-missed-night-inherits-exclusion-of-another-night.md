# Bug 933: missed night inherits exclusion of another night

State: open

Class: wrong answer

Cause: Pending files

Known issue: The printed step for a `missed` night gives it the newest night's own `--exclude`, so its file of that name is left out with status 0.

Found by a model tester of the fixes. Release 2.0 has no such step.

## Cause

`make_missed_request` in `sync/recorded_targets.cc` copies the request of the newest other partition, and removes only its absolute exclusions. The step's commit records the relative ones for the missed night, although a pattern on a nightly command line applies only to its own night. The `--include` patterns and `--duplicate-files keep` are copied too.

## Tests

- `tests/reproductions/dataset-leads/bug_933_missed_night_inherits_exclusion_of_another_night.py`
