# Bug 729: tag with private umask blocks the dataset

State: open

Class: broken promise

Cause: File modes

Known issue: One `dataset tag` under umask 077 writes a log entry that stops all other users' reads and the owner's next sync.

Found in release 2.0 by the model tester "guards".

## Tests

- `tests/reproductions/guards/bug_729_tag_with_private_umask_blocks_the_dataset.py`
