# Bug 980: closing gaps sorts nights before start

State: fixed

Class: wrong answer

Found by a model tester of the fixes as a lead, and reproduced by the test below.

## Symptom

`--partition GLOB --allow-empty`, the command that closes old gaps, also sorts the nights before the dataset's start with status 0, even those that an expiry has left out. Another system may have billed them.

## Cause

Any match of `--partition` names a partition, which releases its `missed` files.

## Fix

With `--allow-empty`, only an exact name releases them (`only_closes_gap`). That also holds for a night that had no output at the adoption, which a wildcard closes only if it has no files. Without that option a wildcard still releases them, as a backfill of release 2.0 expects.

## Cost

A backfill with a wildcard needs one command without `--allow-empty`.

## Tests

- `test_wildcard_that_closes_gaps_sorts_nothing_before_the_start` in `tests/datasets/test_dataset_series.py`
