# Bug 625: repeat without max bad files reports success

State: open

Class: broken promise

Cause: Repeated and continued jobs

Known issue: A command without `--max-bad-files` reports a finished job that omitted a file with status 0 and a warning, while a new job exits with 2.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_625_repeat_without_max_bad_files_reports_success.py`
