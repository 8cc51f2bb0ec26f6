# Bug 537: cat returns retracted records

State: fixed

Class: wrong answer

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Symptom

After a correction with the default settings, `cat` of a night's range files, which 1.3 called safe, returns both contents with status 0.

## Cause

A retraction changes only the log, and a superseded output stays until its vacuum.

## Fix

Before such a commit, the output gets the empty directory `part--retracted`, so `cat` exits with 1. A file-system dataset with adopted outputs makes none stale until a command has had `--corrections`. See [the decision](dataset-stale-outputs.md).

## Cost

One `mkdir` for each stale output, one command after an adoption, and the setting `allows_retractions`. `cat` still prints the records before it fails.

## Tests

- `tests/reproductions/known/bug_537_cat_returns_retracted_records.py`
- `test_cat_and_the_reader_of_a_copy_fail_for_a_stale_output` and `test_adopted_dataset_gets_no_stale_output_without_consent` in `tests/datasets/test_stale_outputs.py`
