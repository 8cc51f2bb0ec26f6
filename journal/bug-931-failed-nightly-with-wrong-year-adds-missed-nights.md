# Bug 931: failed nightly with wrong year adds missed nights

State: fixed

Class: broken promise

Found by a model tester of the fixes. Release 2.0 does not have it: the fixes of bugs 543 and 557 cause it together.

## Symptom

One failed nightly command with last year's date adds up to 366 `missed` nights, so every later
command exits with 4 and `--strict` fails.

## Cause

`make_gap_changes` in `sync/partition_gaps.cc` ignores partitions without an output only at the end of the series, and so fills the gap after one that a failed command has declared at its start.

A mistyped later date has the same effect once its only printed step, `--allow-empty`, is run: every date up to it becomes `missed`, including those in the future.

## Fix

A partition that has never had a file (`has_had_files`) decides nothing about others. Gaps begin at
that start. `--allow-empty` for a later date declares that it exists, so the dates before it are
rightly `missed`; the manual names the steps for a mistyped one.

## Cost

None.

## Tests

- `tests/reproductions/dataset-leads/bug_931_failed_nightly_with_wrong_year_adds_missed_nights.py`
