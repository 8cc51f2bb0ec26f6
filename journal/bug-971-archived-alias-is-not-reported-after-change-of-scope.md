# Bug 971: archived alias is not reported after change of scope

State: fixed

Class: wrong answer

A model reviewer listed it as the remainder of [bug 514](bug-514-partition-scope-never-sorts-earlier-aliases.md). The test below reproduced it.

## Symptom

After a switch to `--identity-scope partition`, a partition silently lacks the records of an earlier copy whose file has been archived.

## Cause

Only a listed file could become `orphaned`.

## Fix

Each plan takes the aliases of other partitions' live sources from the partition's URL indexes. One without a file is `orphaned` until it returns, is excluded or is acknowledged.

## Cost

With that scope, each plan of a partition that has aliases reads its URL indexes once more.

## Tests

- `test_archived_alias_beyond_a_narrowed_scope_is_pending` in `tests/datasets/test_dataset_verdicts.py`
