# Bug 834: marker object hides nights from sync

State: open

Class: wrong answer

Cause: Files that a listing omits

Known issue: On MinIO, a live or deleted object with a directory's name hides the nights below it from `dataset sync`, with status 0.

Found in release 2.0 by the model tester "clients".

## Cause

The template's walk, `src/sync/path_template.cc`, skips a file above the last component, and never asks for delete markers. Only `src/input/input_selection.cc` has those checks.

## Tests

- `tests/reproductions/clients/bug_834_marker_object_hides_nights_from_sync.py`
