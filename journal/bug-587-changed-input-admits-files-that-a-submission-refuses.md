# Bug 587: changed input admits files that a submission refuses

State: fixed

Class: loss

Found in release 2.0 by the model tester "input".

## Symptom

If one file changes before the seal, the job also takes new files that its command would refuse, and sorts a CSV as lines or skips a source for its deduplicated output, with status 0.

## Cause

A job's own listing was checked by less than a submission's: it compared no extensions, and only the submission refused `--duplicate-files skip` beside a deduplicated output.

## Fix

Both call `inspect_job_input`. The job keeps the format as it was submitted, and each listing infers the rest again. With a refusal, new files stay late, or the job fails if it would have to take them.

## Cost

Up to 17 header reads in each listing of CSV.

## Tests

- `tests/reproductions/input/bug_587_changed_input_admits_files_that_a_submission_refuses.py`
- `tests/faults/test_continued_jobs.py`
