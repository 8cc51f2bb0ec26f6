# Bug 609: repeated CSV header becomes record

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.

## Symptom

Under a text key, a repeated header or a total row, as from `cat a.csv.gz b.csv.gz`, is sorted as a
record without a warning.

## Cause

A header is a valid record under a text key.

## Fix

A record with the header's bytes, apart from a byte order mark and the terminator, makes its file a
bad one. It is a bad file and no bad record, so readers and `verify` need no such rule, and outputs
of earlier releases stay readable.

A row of totals has the bytes of an ordinary record whose key is `Total` or empty, so no program can
tell it from one. The manual says so.

## Cost

One comparison of sizes for each record. A one-column list that contains its own column's name needs
`--include`.

## Tests

- `tests/reproductions/dataset-leads/bug_609_repeated_csv_header_becomes_record.py`
- `test_ambiguous_file_is_refused_with_advice_that_works`
- `test_similar_ordinary_file_is_sorted`
