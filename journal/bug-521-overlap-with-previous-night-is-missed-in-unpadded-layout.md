# Bug 521: overlap with previous night is missed in unpadded layout

State: fixed

Class: wrong answer

Found in release 2.0 by the model testers "datasets" and "design".

## Symptom

With `{-month}`, the overlap check of 1 October skips 30 September, so a grown copy is sorted twice with status 0.

## Cause

The nearest partitions were chosen by the bytes of their names.

## Fix

They are chosen by `compare_partitions`, and a partition has its key before its first job.

## Cost

None.

## Tests

- `tests/reproductions/datasets/bug_521_overlap_with_previous_night_is_missed_in_unpadded_layout.py`
