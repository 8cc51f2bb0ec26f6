# Bug 782: withdraw takes quadratic time

State: fixed

Found in release 2.0 by the model tester "limits".

## Symptom

One `withdraw` of 50,000 files took 78 CPU s.

## Cause

For each file it searched the partition's list of retractions from its start, at four points. `dataset files` and the replay of a `restore` did the same.

## Fix

Loops over sources use a `RetractionIndex`, a hash table. The coordinator also keeps the log between a transaction's steps on a file system, since it parsed the large entries six times. The same withdrawal now takes 7 CPU s with its local cluster, most of it in parsing JSON.

## Cost

None.

## Tests

- `tests/datasets/test_withdrawal_cost.py`
