# Bug 834: marker object hides nights from sync

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "clients".

## Cause

The template's walk, `src/sync/path_template.cc`, skips a file above the last component, and never asks for delete markers. Only `src/input/input_selection.cc` has those checks.

## Symptom

On MinIO, a live or deleted object with a directory's name hides the nights below it from `dataset sync`, with status 0.

## Cause

The template's walk skipped an object above its last component, and never asked for delete markers.

## Fix

It reports both as obstacles. Each is a warning with exit status 4 until it is deleted or excluded, and the hidden dates are `missed` once a later one is sorted.

## Cost

On a versioned MinIO bucket, one more listing for each directory of the walk.

## Tests

- `tests/reproductions/clients/bug_834_marker_object_hides_nights_from_sync.py`
