# Bug 729: tag with private umask blocks the dataset

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "guards".

## Symptom

One `dataset tag` under umask 077 writes a log entry that stops all other users' reads and the owner's next sync.

## Cause

A file of the log had the mode of its writer's umask.

## Fix

A new file in `_dataset` gets its directory's read permissions and group, and from root its owner, unless a default ACL applies.

## Cost

Two `stat` calls for each file.

## Tests

- `tests/reproductions/guards/bug_729_tag_with_private_umask_blocks_the_dataset.py`
