# Bug 918: first nightly with wrong year adds missed nights

State: open

Class: broken promise

Cause: Pending files

Known issue: If a dataset's first nightly command fails with a mistyped earlier date, up to 366 nights become `missed`, so every later command exits with 4 and `--strict` fails.

Found by a model tester of the fixes. It is the remainder of bug 931, and release 2.0 does not have it. The manual says that such a date adds no gap.

## Cause

`list_started_members` (`src/sync/series.cc`) takes a partition in `first_nights` for the start, although it has never had a file. `make_gap_changes` then fills the gap after it, and expiring the mistyped date ends none of those entries.

## Tests

- `tests/reproductions/late-fixes/bug_918_first_nightly_with_wrong_year_adds_missed_nights.py`
