# Bug 940: failed future night takes expected count

State: fixed

Class: wrong answer

Found by a model tester of the fixes. Release 2.0 records no such night, so the fix of bug 557 caused it.

## Symptom

After a nightly command for a later date has failed for lack of files, `dataset sync
--expect-records` applies to that date, and the real night is published with any count.

## Cause

`TargetSelector::assign_primary` in `sync/partition_selection.cc` chooses the newest candidate, even if only a failed command has declared it. `has_started` in `dataset/input_owner.cc` counts its `missed` entry too, so it also owns an undated input: a repeated command of the real night then exits with 0 without its late files.

## Fix

A partition that has never had a file (`has_had_files`) decides nothing about others. Without a
directory it is not a sync's newest partition, and it owns no undated input.

## Cost

None.

## Tests

- `tests/reproductions/dataset-leads/bug_940_failed_future_night_takes_expected_count.py`
