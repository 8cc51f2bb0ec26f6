# Bug 964: misspelt later key field of small files is accepted

State: fixed

Class: wrong answer

A model reviewer listed it as the remainder of [bug 606](bug-606-mistyped-json-key-collapses-unique-export.md).

## Symptom

In a dataset whose JSON files all have under 100 records, a misspelt key field after the first is null in every record, and `--unique` then drops distinct records. With `--include` for the files' names, any misspelt field was accepted.

## Cause

Every job of a dataset skipped the check that some record has each field, because a late job may have a single record.

## Fix

A sync marks a job as the first of its series while no partition there has records under that key. Such a job gets the check of a standalone one. Later jobs cannot change the key, so it is confirmed once.

The override is `--include` with a file's exact name. Any `--include` would repeat [bug 912](bug-912-inclusion-accepts-misspelt-key.md). A version without an override refused the set-up of bug 739, a field that only later nights have.

## Cost

A new series whose first partition has an optional key field in no record needs that option once, which the error prints. After several partitions have failed, the corrected command needs a second run, since their transactions are still open with the misspelt key; that error now says so. A dataset that has records is not checked again. The protocol has the field `is_first_of_series`.

## Tests

- `test_misspelt_later_key_field_of_a_small_file_drops_no_record` in `tests/known_bugs/test_known_silent_omissions.py`
- `test_first_output_of_a_series_needs_each_key_field` and the test after it in `tests/datasets/test_dataset_text.py`
