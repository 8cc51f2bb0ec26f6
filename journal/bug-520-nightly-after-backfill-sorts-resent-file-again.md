# Bug 520: nightly after backfill sorts resent file again

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

After an undated first partition such as `backfill`, the nightly command starts another series and sorts a resent file again with status 0.

## Cause

`{date}` did not match `backfill`, so the command started another series.

## Fix

`{date}` counts as `{partition}` for a recorded key, and a first partition continues a series that no command has claimed. See [the decision](partition-keys-and-series.md).

## Cost

None.

## Tests

- `tests/reproductions/dataset-leads/bug_520_nightly_after_backfill_sorts_resent_file_again.py`
