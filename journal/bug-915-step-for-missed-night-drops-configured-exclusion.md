# Bug 915: step for missed night drops configured exclusion

State: open

Class: wrong answer

Cause: Printed steps

Known issue: Once a gap has been closed by its printed step, or if a configured `--exclude` is newer than the first night, the step for a missed night sorts the excluded files with status 0.

Found by a model tester of the fixes. Release 2.0 has no such step, and the fixes of bugs 933 and 966 caused it.

## Cause

`make_missed_request` (`src/sync/recorded_targets.cc`) keeps only the patterns that all other partitions have, and drops the others without the refusal of `check_unconfirmed_exclusions`. The step for a gap records no exclusion, so afterwards no pattern is common to all, even if every sync has had it.

## Tests

- `tests/reproductions/late-fixes/bug_915_step_for_missed_night_drops_configured_exclusion.py`
