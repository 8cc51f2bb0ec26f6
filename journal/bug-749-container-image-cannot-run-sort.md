# Bug 749: container image cannot run sort

State: open

Class: broken promise

Cause: Container image

Known issue: `sort` does not start in the container image, which has no `/tmp` or `/var/tmp`.

Found in release 2.0 by the model tester "specs".

## Tests

- `tests/reproductions/specs/bug_749_container_image_cannot_run_sort.py`
