# Bug 620: command attaches to job that excludes its refusal

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "input".

## Symptom

A command attaches to a job whose `--exclude` hides a broken link or a checksum file that the command would refuse, and succeeds without that depot or with a cut file.

## Cause

A dropped exclusion was judged only by the data files that it added.

## Fix

It counts as harmless only if the command's listing has no refusal, no further good or bad file, and no checksum that the job does not confirm.

## Cost

A command that drops an exclusion is also refused for an unrelated late file that it would refuse in a new job.

## Tests

- `tests/reproductions/input/bug_620_command_attaches_to_job_that_excludes_its_refusal.py`
- `tests/faults/test_continued_jobs.py`
