# Bug 622: finished job ignores filled empty file

State: open

Class: wrong answer

Cause: Repeated and continued jobs

Known issue: If a file that was empty during a job becomes a bad one, the repeated command reports success and never mentions it.

Found in release 2.0 by the model tester "input".

## Tests

- `tests/reproductions/input/bug_622_finished_job_ignores_filled_empty_file.py`
