# Bug 665: drain deletes runs of another cluster

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "guards".

## Symptom

A drain deleted the runs of another cluster's stopped worker in a shared scratch directory.

## Cause

`delete_all_files` had its own rule, which asked only whether a subdirectory was held on another host.

## Fix

A drain deletes an abandoned subdirectory's files only if the worker could take it over (`ScratchOwnership::may_take`).

## Cost

Another cluster's abandoned runs stay on a drained host until that cluster deletes them or they expire. Finding such runs costs one request to the leader.

## Tests

- `tests/reproductions/guards/bug_665_drain_deletes_runs_of_another_cluster.py`
