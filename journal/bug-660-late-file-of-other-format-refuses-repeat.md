# Bug 660: late file of other format refuses repeat

State: open

Class: broken promise

Cause: Repeated and continued jobs

Known issue: A late file with another extension makes the command of a finished text job exit with 2 instead of reporting it.

Found in release 2.0 by the model tester "input".

## Tests

- `tests/reproductions/input/bug_660_late_file_of_other_format_refuses_repeat.py`
