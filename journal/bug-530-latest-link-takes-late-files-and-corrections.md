# Bug 530: latest link takes late files and corrections

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "datasets".

## Symptom

A `latest` link in the input root becomes a partition that takes the newest night's late files and corrections, so both versions stay with status 0.

## Cause

The link became a partition that listed the night's directory, and the last name won.

## Fix

Two partitions whose templates lead to one file are both refused (`find_input_conflicts`). See [the decision](partition-keys-and-series.md).

## Cost

Such a layout needs `--exclude latest`.

## Tests

- `tests/reproductions/datasets/bug_530_latest_link_takes_late_files_and_corrections.py`
- `test_link_or_backup_waits_for_its_exclusion_and_holds_back_no_other_night`, `test_dated_links_to_one_directory_are_refused`
