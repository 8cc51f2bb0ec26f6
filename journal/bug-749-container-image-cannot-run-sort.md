# Bug 749: container image cannot run sort

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "specs".

## Symptom

`sort` does not start in the container image, which has no `/tmp` or `/var/tmp`.

## Cause

The image had no directory for the default secret or for temporary files.

## Fix

It has `/tmp` and `/var/tmp`, owned by its user. The script builds the image's root from the file's
lines; no container engine was available.

## Cost

None.

## Tests

- `tests/reproductions/specs/bug_749_container_image_cannot_run_sort.py`
