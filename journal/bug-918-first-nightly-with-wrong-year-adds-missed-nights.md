# Bug 918: first nightly with wrong year adds missed nights

State: fixed

Class: broken promise

Found by a model tester of the fixes. It is the remainder of bug 931, and release 2.0 does not have it. The manual says that such a date adds no gap.

## Symptom

If a dataset's first nightly command fails with a mistyped earlier date, up to 366 nights become `missed`, so every later command exits with 4 and `--strict` fails.

## Cause

`list_started_members` (`src/sync/series.cc`) takes a partition in `first_nights` for the start, although it has never had a file. `make_gap_changes` then fills the gap after it, and expiring the mistyped date ends none of those entries.

## Fix

`list_started_members` no longer looks at `first_nights`, so gaps begin at the first partition that has had a file. Later commands still look for directories from the first nightly command's date on, since its files may only be late.

## Cost

A night without a command or a directory, between a first night without files and the first one with files, is `missed` only once an earlier night has files.

## Tests

- `tests/reproductions/late-fixes/bug_918_first_nightly_with_wrong_year_adds_missed_nights.py`
- `test_first_night_without_files_opens_a_gap_once_they_arrive` in `tests/datasets/test_dataset_declarations.py`
