# Bug 644: rebuild publishes restricted night for all

State: fixed

Class: security

Found in release 2.0 by the model tester "guards".

## Symptom

The documented rebuild of a restricted night silently publishes it, and its later outputs, for all users.

## Cause

A new output took its access rules only from `NAME` or a revision, which the rebuild's own precondition deletes.

## Fix

A commit records the rules of a directory that does not admit everyone. Before a rebuild, the command creates the directory with those, or else with the rules of another live output of the partition.

## Cost

The member `directory_rules`. Nothing is known of a partition whose outputs are all deleted, and were committed by 2.0 or restricted afterwards.

## Tests

- `tests/reproductions/guards/bug_644_rebuild_publishes_restricted_night_for_all.py`
- `test_rebuild_restores_the_access_of_the_only_output` in `tests/datasets/test_stale_outputs.py`
