# Bug 569: CSV with other quoting is sorted twice

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads".

[Bug 960](bug-960-grown-csv-copy-with-other-quoting-is-sorted-twice.md) has the remainder.

## Symptom

A CSV file that is sent again with other quoting is sorted twice with status 0.

## Cause

Digests hashed a record's bytes, so other quoting changed every hash.

## Fix

A digest of CSV or TSV also has the checksum of its records without quote characters. Two files that agree in it overlap. The other hashes are unchanged, so stored sources still match. A source that release 2.0 stored with quotes lacks the new checksum, so its unquoted copy is not found; nor is a requoted copy that has also grown.

## Cost

The optional member `unquoted_difference`. A map copies and hashes once more each CSV record that has a quote.

## Tests

- `tests/reproductions/dataset-leads/bug_569_csv_with_other_quoting_is_sorted_twice.py`
- `test_text_copy_with_other_quotes_or_line_ends_waits_for_its_step` in `tests/datasets/test_dataset_verdicts.py`
