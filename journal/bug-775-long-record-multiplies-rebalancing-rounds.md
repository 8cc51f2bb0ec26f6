# Bug 775: long record multiplies rebalancing rounds

State: fixed

Found in release 2.0 by the model tester "scale".

## Symptom

One record of 2 KB raised the rounds of rebalancing from 12 to 53 at 4,008 ranges.

## Cause

The limits on a round's cuts and samples took the longest row, up to 1 KiB, for the size of every key.

## Fix

Each cut counts with its own key. Maps report their longest key, which bounds the samples. That job now takes 10 rounds, against 7 without the record, which still takes part of each range's slack.

One key of 1 KiB, or a long row in a sorted output that is merged, still limits a round to 1,900 samples for each holder. That costs rounds only on a few workers.

## Cost

A field in each run's summary. Runs that an earlier release has logged count with their longest row.

## Tests

- `tests/reproductions/scale/bug_775_long_record_multiplies_rebalancing_rounds.py`
- `RowRebalancerTest.OneLongKeyLeavesRoomForTheOtherCutsOfARound`
