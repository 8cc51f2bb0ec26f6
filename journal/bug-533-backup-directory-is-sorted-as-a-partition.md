# Bug 533: backup directory is sorted as a partition

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "datasets".

## Symptom

`{partition}` sorts a backup directory such as `2027-03-01.bak`, so replaced records stay with status 0.

## Cause

`{partition}` left out only hidden names and uploads.

## Fix

A new input whose key is the name of a backup is refused, as a job refuses it. Nothing is recorded, so no partition stays behind after `--exclude`.

## Cost

Exit status 2 until the backup is removed, excluded or included.

## Tests

- `tests/reproductions/datasets/bug_533_backup_directory_is_sorted_as_a_partition.py`
- `test_link_or_backup_waits_for_its_exclusion_and_holds_back_no_other_night`
