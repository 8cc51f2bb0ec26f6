# Bug 781: checkpoints take quadratic space

State: fixed

Class: broken promise

Found in release 2.0 by the model testers "limits" and "design".

## Symptom

A dataset's checkpoints are never deleted and take quadratic space, 33 MB after 2,100 outputs.

## Cause

Nothing deleted a checkpoint, and each has all partitions.

## Fix

`vacuum` keeps about two for each doubling of their age, and the first of the current kind.

## Cost

A read of an old version replays entries in proportion to its age.

## Tests

- `OldCheckpointsBecomeSparse` in `src/dataset/log_test.cc`
