# Bug 353: adoption calls an output in the root deleted

State: fixed

## Symptom

A night of release 1.3 had left a file to `sorted/urgent`. The nightly command, which adopts only nights, reported it as a copy from "an output that was deleted before the adoption", and advised naming a merge.

## Cause

`orphaned` had one sentence, written for a deleted output.

## Fix

The sentence says that the dataset has not adopted the output, which holds in each case, and gives both remedies. The file stays pending, because either automatic choice can be wrong. As `--expired`, the output's records would leave reads of the root without a warning. As a partition, a merged month would repeat its nights.

## Tests

`test_output_in_the_root_that_is_not_adopted_is_not_called_deleted` failed before, and follows the first remedy.
