# Bug 820: withdrawal misses files of job that it waits for

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "core".

## Symptom

A `dataset withdraw` that waits for a running sync exits with 0, but leaves the matching files that this sync adds.

## Cause

The command matched `--file` once, before it waited for another job.

## Fix

It matches again after its commits, until no live source is left. A matching file that is still `late` gives status 4.

## Cost

The files of the other job leave in a second version. The command reads the selected partitions' tables once more.

## Tests

- `tests/reproductions/history/bug_820_withdrawal_misses_files_of_job_that_it_waits_for.py`
