# Bug 511: acknowledged change of deleted file retracts records

State: fixed

Class: loss

Found in release 2.0 by the model tester "datasets".

## Symptom

If a source's last holder is overwritten, deleted and acknowledged, any later sync with `--changed-files replace` retracts the records with status 0.

## Cause

`find_abandoned_sources` retracted a source for each `changed` entry, whether or not its file existed.

## Fix

That function is deleted. No correction retracts a source of another partition.

## Cost

Such a correction needs the withdrawal that its step prints.

## Tests

- `tests/reproductions/datasets/bug_511_acknowledged_change_of_deleted_file_retracts_records.py`
