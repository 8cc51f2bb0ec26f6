# Bug 537: cat returns retracted records

State: open

Class: wrong answer

Cause: Corrections

Known issue: `cat NIGHT/part-*` of a corrected night prints the retracted records before it exits with 1, so a pipeline without `pipefail` gets them with status 0, as does a narrower glob or a download from S3.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Symptom

After a correction with the default settings, `cat` of a night's range files, which 1.3 called safe, returns both contents with status 0.

## Cause

A retraction changes only the log, and a superseded output stays until its vacuum.

## Fix

Before such a commit, the output gets the empty directory `part--retracted`, so `cat` exits with 1. A file-system dataset with adopted outputs makes none stale until a command has had `--corrections`. See [the decision](dataset-stale-outputs.md).

## Cost

One `mkdir` for each stale output, one command after an adoption, and the setting `allows_retractions`. `cat` still prints the records before it fails.

## Independent review

The original script required that `cat` return no retracted record. Its replacement accepts them with exit status 1, which a pipeline discards, and `part-*.dat` does not match the marker. The bug is therefore open. The decision rejected renaming the range files, since that breaks running reads. Left to try: give new outputs of a dataset range files that `part-*` never matches.

## Tests

- `test_pipeline_over_range_files_gets_no_retracted_record` in `tests/known_bugs/test_known_corrections.py`, an expected failure
- `tests/reproductions/known/bug_537_cat_returns_retracted_records.py`
- `test_cat_and_the_reader_of_a_copy_fail_for_a_stale_output` and `test_adopted_dataset_gets_no_stale_output_without_consent` in `tests/datasets/test_stale_outputs.py`
