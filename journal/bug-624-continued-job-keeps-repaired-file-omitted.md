# Bug 624: continued job keeps repaired file omitted

State: open

Class: broken promise

Cause: Repeated and continued jobs

Known issue: A continued job still omits a repaired file if the repair left a `.bak` file or only added a checksum file.

Found in release 2.0 by the model tester "input".

## Tests

- `tests/reproductions/input/bug_624_continued_job_keeps_repaired_file_omitted.py`
