# Bug 770: continued CSV job keeps other header

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "history".

## Symptom

A continued CSV job writes the header in its earlier spelling, not in that of its first input file.

## Cause

The job kept the spelling of its first header, because the header was part of the identity of its runs.

## Fix

Runs depend only on the columns. A job that takes a listing takes its header, and writes its ranges again.

## Cost

None.

## Tests

- `tests/reproductions/history/bug_770_continued_csv_job_keeps_other_header.py`
- `tests/faults/test_continued_jobs.py`
