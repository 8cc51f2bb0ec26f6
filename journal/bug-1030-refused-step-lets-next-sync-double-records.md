# Bug 1030: refused step lets next sync double records

State: fixed

Class: wrong answer

Cause: Corrections

Found by a model tester who ran random printed steps and counted repeated records. It is a remainder of bug 1010, and no regression.

## Symptom

Two grown copies of a sorted file are pending, one in a partition without an output. After the first's `replace` step, the second's is outdated and exits with 4. The next plain sync adds that file all the same and exits with 0. The dataset has the shared records twice, and `read --strict` passes.

## Cause

The refused step recorded its `--allow-overlap URL` in the partition's options. Until the first output, later commands inherit such URLs, and one with `--input` admits every overlap.

## Fix

The plan of a first output does not record the URL of a file that it leaves pending (`remove_refused_admissions` in `src/sync/partition_plan.cc`).

## Cost

None. No format or protocol changes.

## Tests

- `tests/reproductions/late-fixes/bug_1030_refused_step_lets_next_sync_double_records.py`
