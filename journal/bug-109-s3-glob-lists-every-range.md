# Bug 109: on S3, a glob of over 64 outputs lists every range, and is refused for a year

State: fixed

Found by the model tester "clients" (find 12), on 2b3457f.

## Symptom

A read of 365 outputs of 4,400 files listed 1.46 million keys, and exited 2.

## Cause

Above 64 subdirectories, the S3 reader prefers one recursive listing, because a job reads them all. A reader's glob needs only their names.

## Fix

The query says so (`needs_only_names`), and the shallow listing is kept.

## Cost

None.

## Tests

`test_glob_of_many_outputs_lists_no_range_file` in `tests/integration/test_read_globs.py`; 1.2 listed the range files. The original script passes.
