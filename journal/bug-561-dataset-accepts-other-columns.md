# Bug 561: dataset accepts other columns

State: fixed

Class: broken promise

Found in release 2.0 by the model testers "design" and "user".

## Symptom

A night with another key or `--null` is committed with status 0, and reads and exports of the root are then refused.

## Cause

Only readers compared the formats of partitions.

## Fix

A first output or a rebuild begins only if the readers' `can_merge_with` accepts it beside the newest other partition of its series that has records. A rebuild may keep its own format.

## Cost

A series cannot change its key; that needs a new root.

## Tests

- `tests/reproductions/design/bug_561_dataset_accepts_other_columns.py`
- `tests/reproductions/user/bug_561_night_with_other_key_breaks_root_reads.py`
- `test_partition_with_another_key_is_refused` and `test_rebuild_takes_another_key_only_for_the_whole_series` in `tests/datasets/test_dataset_formats.py`
