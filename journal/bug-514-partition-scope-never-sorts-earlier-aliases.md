# Bug 514: partition scope never sorts earlier aliases

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "datasets".

[Bug 971](bug-971-archived-alias-is-not-reported-after-change-of-scope.md) has the remainder.

## Symptom

After a switch to `--identity-scope partition`, a night's earlier aliases are never sorted, even by a rebuild, so it stays incomplete with status 0.

## Cause

An alias counted as known although its partition no longer shared sources with the original's.

## Fix

Such a listed file is `orphaned`, and its `add` step sorts it. An alias whose file is archived cannot be sorted, and gets no entry.

## Cost

With that scope, a sync hashes the ids of the rows of each partition that has aliases.

## Tests

- `tests/reproductions/datasets/bug_514_partition_scope_never_sorts_earlier_aliases.py`
- `test_alias_beyond_a_narrowed_scope_is_sorted_by_its_step` in `tests/datasets/test_dataset_verdicts.py`
