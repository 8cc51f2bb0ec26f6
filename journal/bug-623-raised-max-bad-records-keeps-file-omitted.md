# Bug 623: raised max bad records keeps file omitted

State: fixed

Class: wrong answer

Found in release 2.0 by the model testers "design" and "history".

## Symptom

A continued job keeps the verdicts of its earlier `--max-bad-records`, so a raised limit still omits a whole file, and a lowered one fails every repeat.

## Cause

The identity table said that `--max-bad-records` invalidates nothing, although maps decided by it which files are bad.

## Fix

Another value makes the job take the new listing and forget its bad files. The seal judges each file by the results that the job kept. A running map of the earlier limit is not adopted.

## Cost

With another limit, new files are no longer late, so they cost the ranges.

## Tests

- `tests/reproductions/history/bug_623_raised_max_bad_records_keeps_file_omitted.py`
- `tests/reproductions/history/bug_623_lowered_max_bad_records_fails_prepared_job.py`
- `tests/faults/test_continued_jobs.py`
