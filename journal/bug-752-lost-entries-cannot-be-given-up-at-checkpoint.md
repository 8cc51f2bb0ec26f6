# Bug 752: lost entries cannot be given up at checkpoint

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "operator".

## Symptom

Deleting receipts, as the manual says, does not give up lost log entries if one has a checkpoint, and the dataset does not open.

## Cause

A checkpoint without its entry failed the opening, like a receipt.

## Fix

Such a checkpoint is skipped.

## Cost

None.

## Tests

- `tests/reproductions/operator/bug_752_lost_entries_cannot_be_given_up_at_checkpoint.py`
- `DeletedReceiptsGiveUpLostEntriesAcrossACheckpoint` in `src/dataset/log_test.cc`
