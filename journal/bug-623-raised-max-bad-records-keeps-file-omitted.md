# Bug 623: raised max bad records keeps file omitted

State: open

Class: wrong answer

Cause: Repeated and continued jobs

Known issue: A continued job keeps the verdicts of its earlier `--max-bad-records`, so a raised limit still omits a whole file, and a lowered one fails every repeat.

Found in release 2.0 by the model testers "design" and "history".

## Tests

- `tests/reproductions/history/bug_623_raised_max_bad_records_keeps_file_omitted.py`
- `tests/reproductions/history/bug_623_lowered_max_bad_records_fails_prepared_job.py`
