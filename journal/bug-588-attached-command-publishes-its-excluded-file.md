# Bug 588: attached command publishes its excluded file

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "input".

## Symptom

A command that attaches with an added `--exclude` succeeds with the excluded file's records if another file changes before the seal.

## Cause

An added exclusion was judged by the files that the job had at that moment, but the job may still take others.

## Fix

If the options that select files differ at all, the reply says so, and the waiting client repeats its submission after the success. That compares the finished output with the command.

## Cost

One more listing for such a command. A new member of the reply.

## Tests

- `tests/reproductions/input/bug_588_attached_command_publishes_its_excluded_file.py`
- `test_attached_command_fails_if_the_job_takes_a_file_that_it_excludes` in `tests/faults/test_continued_jobs.py`
