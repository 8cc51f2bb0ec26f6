# Bug 733: upgrade refuses series in subdirectory

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "operator".

## Symptom

After the upgrade, a nightly series in a subdirectory of another is refused every night, and so are reads of its glob.

## Cause

The search for the root stopped at the first directory without a date.

## Fix

If that directory has no log, the nearest one above it that has is the root. `dataset sync` does the same for a directory in which that log has partitions.

## Cost

One request for each ancestor, until the root has a log.

## Tests

- `tests/reproductions/operator/bug_733_upgrade_refuses_series_in_subdirectory.py`
- `test_series_in_a_subdirectory_has_the_root_above_it`
