# Bug 765: compressed output inside glob is accepted

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "input".

## Symptom

A compressed output is accepted inside the glob of its own input, and its range is then reported as a late file.

## Cause

The glob was compared only with the names of uncompressed ranges.

## Fix

It is compared with the names that the job's `--compression` gives.

## Cost

None. A compressed output is now accepted beside a glob that matches only uncompressed names.

## Tests

- `tests/reproductions/input/bug_765_compressed_output_inside_glob_is_accepted.py`
