# Bug 769: removed copy is not listed

State: open

Class: broken promise

Cause: Second listing of the input

Known issue: With `--duplicate-files keep`, a copy that is deleted after its map is left out but not listed in `removed_sources`.

Found in release 2.0 by the model tester "input".

## Tests

- `tests/reproductions/input/bug_769_removed_copy_is_not_listed.py`
