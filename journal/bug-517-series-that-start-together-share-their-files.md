# Bug 517: series that start together share their files

State: fixed

Class: wrong answer

Found in release 2.0 by the model testers "datasets" and "operator".

## Symptom

Two series whose first commands overlap in time become one, and one of them lacks every shared file with status 0.

## Cause

A new series was named "" unless another had committed a table, so two first commands both chose that.

## Fix

A new series is named after its template, which needs no agreement between commands. See [the decision](partition-keys-and-series.md).

## Cost

None.

## Tests

- `tests/reproductions/datasets/bug_517_series_that_start_together_share_their_files.py`
- `tests/reproductions/operator/bug_517_concurrent_first_nights_merge_two_series.py`
- `test_series_with_another_key_or_input_gets_all_its_records`
