# Bug 765: compressed output inside glob is accepted

State: open

Class: broken promise

Cause: Output paths

Known issue: A compressed output is accepted inside the glob of its own input, and its range is then reported as a late file.

Found in release 2.0 by the model tester "input".

## Tests

- `tests/reproductions/input/bug_765_compressed_output_inside_glob_is_accepted.py`
