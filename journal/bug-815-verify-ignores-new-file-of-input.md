# Bug 815: verify ignores new file of input

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "operator".

## Symptom

`verify OUTPUT`, the check before the input is deleted, exited with 0 although the input had a file that was never sorted.

## Cause

It opened only the files of the input list.

## Fix

It lists the input again with the function that finds a commit's late files. Each such file is a problem, also one that the manifest lists as late, and so is a listing that fails or has an unfinished upload. The sources of the late outputs of releases up to 1.3 do not count. A dataset leaves new files to its sync.

## Cost

One listing, and a second read of the input list. `verify` now fails if an input directory is used again for other deliveries, or has received a copy of a sorted file; `--output-only` or `--input` avoids that.

## Tests

- `tests/reproductions/operator/bug_815_verify_ignores_new_file_of_input.py`
- `test_names_a_file_of_the_input_that_was_not_sorted` in `tests/integration/test_verify.py`
