# Bug 621: continued job keeps file of dropped include

State: open

Class: wrong answer

Cause: Repeated and continued jobs

Known issue: A job that was prepared with `--include` publishes that file's hole as records of zeros for a command without the option.

Found in release 2.0 by the model tester "input".

## Tests

- `tests/reproductions/input/bug_621_continued_job_keeps_file_of_dropped_include.py`
