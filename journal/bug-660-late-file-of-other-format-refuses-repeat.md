# Bug 660: late file of other format refuses repeat

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "input".

## Symptom

A late file with another extension makes the command of a finished text job exit with 2 instead of reporting it.

## Cause

The format was chosen from all files before the job was known.

## Fix

If the job's own files still give its format, the listing has that format and a refusal, so the new file is late.

## Cost

None.

## Tests

- `tests/reproductions/input/bug_660_late_file_of_other_format_refuses_repeat.py`
- `tests/faults/test_continued_jobs.py`
