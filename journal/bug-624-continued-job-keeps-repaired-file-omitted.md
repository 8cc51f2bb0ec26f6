# Bug 624: continued job keeps repaired file omitted

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "input".

## Symptom

A continued job still omits a repaired file if the repair left a `.bak` file or only added a checksum file.

## Cause

Omitted files were retried only from a listing without a refusal, while the job continued despite one. A malformed file was retried only at another version.

## Fix

A job that has a file to retry needs a listing that a new job would accept. A file that has got a checksum is retried.

## Cost

None.

## Tests

- `tests/reproductions/input/bug_624_continued_job_keeps_repaired_file_omitted.py`
- `tests/faults/test_continued_jobs.py`
