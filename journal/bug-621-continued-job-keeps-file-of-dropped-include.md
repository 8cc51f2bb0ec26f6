# Bug 621: continued job keeps file of dropped include

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "input".

## Symptom

A job that was prepared with `--include` publishes that file's hole as records of zeros for a command without the option.

## Cause

Maps omit checks for an included file, but that flag was not in a split's version hash.

## Fix

It is in the hash, so the file is read again when the option changes.

## Cost

An unsealed job of release 2.0 reads its included files again.

## Tests

- `tests/reproductions/input/bug_621_continued_job_keeps_file_of_dropped_include.py`
- `tests/faults/test_continued_jobs.py`
