# Bug 890: outage drops exclusion of unreached partition

State: fixed

Class: wrong answer

Found by the ledger test, after the fix of [bug 559](bug-559-coordinator-outage-drops-exclusion-of-night.md).

## Symptom

A `dataset sync --exclude` stops at an earlier partition, because the coordinator is down. A later sync without the option sorts the excluded file of a later partition, with status 0.

## Cause

A command recorded its declarations in advance only for the partitions that it names.

## Fix

After an unknown outcome, a command with exclusions still plans the other partitions, and records their patterns and what they lack. Doing that in advance would list every partition twice in each ordinary sync.

## Cost

Such a command lists all its partitions before it exits with 3.

## Tests

- `test_sync_records_its_exclusion_for_the_partitions_that_it_does_not_reach` in `tests/datasets/test_dataset_declarations.py`
