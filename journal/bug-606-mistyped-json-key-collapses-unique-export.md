# Bug 606: mistyped JSON key collapses unique export

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.

[Bug 964](bug-964-misspelt-later-key-field-of-small-files-is-accepted.md) has the remainder.

## Symptom

A mistyped JSON key in a dataset, or one file that spells the member differently, gives null keys
without a warning, and `--unique` keeps one of those records.

## Cause

The check for an absent key field looked at the whole job, and was skipped in a dataset, whose job
may have one late record.

## Fix

The seal judges each file: one in which no record has a field of the key is a bad file, unless
`--include` names it. That takes 2 records for the first field, and 100 for a later one, which is
often optional. A member in a tenth of all records is then missed by chance in 3 of 100,000 files of
that size, and in fewer of any larger size.

## Cost

A producer that never sends an optional key member needs `--include`. A misspelt later field in a
dataset whose files all have under 100 records is not found.

## Tests

- `tests/reproductions/dataset-leads/bug_606_mistyped_json_key_collapses_unique_export.py`
- `tests/reproductions/dataset-leads/bug_606_file_without_key_member_collapses_under_unique.py`
- `test_ambiguous_file_is_refused_with_advice_that_works`
- `test_similar_ordinary_file_is_sorted`
