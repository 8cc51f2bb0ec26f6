# Bug 658: stopped rebuild fails forever after another correction

State: open

Class: hang

Cause: Repeated and continued jobs

Known issue: If another file of the night is corrected after a rebuild's job has stopped, every later sync fails until the job is cancelled, which no message says.

Found in release 2.0 by the model tester "datasets".

## Tests

- `tests/reproductions/datasets/bug_658_stopped_rebuild_fails_forever_after_another_correction.py`
