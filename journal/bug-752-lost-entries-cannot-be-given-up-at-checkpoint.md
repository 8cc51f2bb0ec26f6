# Bug 752: lost entries cannot be given up at checkpoint

State: open

Class: broken promise

Cause: Backups of a dataset

Known issue: Deleting receipts, as the manual says, does not give up lost log entries if one has a checkpoint, and the dataset does not open.

Found in release 2.0 by the model tester "operator".

## Tests

- `tests/reproductions/operator/bug_752_lost_entries_cannot_be_given_up_at_checkpoint.py`
