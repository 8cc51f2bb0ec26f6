# Bug 770: continued CSV job keeps other header

State: open

Class: broken promise

Cause: Columns of a CSV job

Known issue: A continued CSV job writes the header in its earlier spelling, not in that of its first input file.

Found in release 2.0 by the model tester "history".

## Tests

- `tests/reproductions/history/bug_770_continued_csv_job_keeps_other_header.py`
