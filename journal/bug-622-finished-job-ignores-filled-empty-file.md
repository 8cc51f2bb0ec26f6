# Bug 622: finished job ignores filled empty file

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "input".

## Symptom

If a file that was empty during a job becomes a bad one, the repeated command reports success and never mentions it.

## Cause

A pinned empty file was excused for missing from the listing, even if the listing had left it out as a bad file.

## Fix

That is a change of the input, as it is when the file is filled with valid records.

## Cost

None.

## Tests

- `tests/reproductions/input/bug_622_finished_job_ignores_filled_empty_file.py`
- `tests/faults/test_continued_jobs.py`
