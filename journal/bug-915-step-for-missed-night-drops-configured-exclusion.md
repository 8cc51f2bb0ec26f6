# Bug 915: step for missed night drops configured exclusion

State: fixed

Class: wrong answer

Found by a model tester of the fixes. Release 2.0 has no such step, and the fixes of bugs 933 and 966 caused it.

## Symptom

Once a gap has been closed by its printed step, or if a configured `--exclude` is newer than the first night, the step for a missed night sorts the excluded files with status 0.

## Cause

`make_missed_request` (`src/sync/recorded_targets.cc`) keeps only the patterns that all other partitions have, and drops the others without the refusal of `check_unconfirmed_exclusions`. The step for a gap records no exclusion, so afterwards no pattern is common to all, even if every sync has had it.

## Fix

Each exclusion of the newest other partition is either inherited or unconfirmed, so a file that it matches is skipped or refused, never sorted without a decision.

## Cost

The step is also refused if that partition's own `--exclude` matches a file of the missed night, until it has `--exclude` or `--end-exclusion`.

## Tests

- `tests/reproductions/late-fixes/bug_915_step_for_missed_night_drops_configured_exclusion.py`
