# Bug 753: late output unbalances shards

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "clients".

## Symptom

If a night's first output is small, one shard gets 96% of its records.

## Cause

Only first outputs decided the bounds, so that a late output would move no record.

## Fix

All outputs of a partition with a recorded key decide. The shards of a dataset name one version anyway. Versions that release 2.0 wrote have no keys and keep their bounds, since consumers may have stored results by them.

## Cost

Two versions have different bounds after a late output, unless they share a `--shard-version`. All shards of one read must use one release.

## Tests

- `tests/reproductions/clients/bug_753_late_output_unbalances_shards.py`
