# Bug 668: watch starves sync of large partition

State: fixed

Class: hang

Found in release 2.0 by the model tester "limits".

## Symptom

A watch that keeps committing to one night can make the sync of another, large night plan again and again without beginning.

## Cause

Any new entry voided a plan, and a large partition takes longer to plan than a watch to commit.

## Fix

A plan that only adds files is recorded unless its partition or the settings have changed, or a source has left or is about to. The claim compares its files with the newest version anyway. A correction, withdrawal or rebuild still needs the exact version, since any new copy may hold its source.

## Cost

None. Those revisions can still be starved, and then exit with 3.

## Tests

- `tests/reproductions/limits/bug_668_watch_starves_sync_of_large_partition.py`
- `test_plan_outlasts_a_commit_of_another_partition` in `tests/datasets/test_dataset_sync_faults.py`
