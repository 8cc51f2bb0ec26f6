# Bug 727: max bad files depends on split count

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "design".

## Symptom

A file with too many bad records is omitted under `--max-bad-files` as gzip, but fails the job as a raw file.

## Cause

A map applied `--max-bad-records` to its part and made the file bad. The seal applied it to the job, and failed.

## Fix

`RejectionLimits` judges one file. The seal applies it to all parts of each file, omits those files, and then compares the sum of the others. A map applies it to its part, which only finds the same files earlier.

## Cost

None.

## Tests

- `tests/reproductions/design/bug_727_max_bad_files_depends_on_split_count.py`
- `tests/integration/test_plan_independence.py`
