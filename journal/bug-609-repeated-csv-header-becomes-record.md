# Bug 609: repeated CSV header becomes record

State: open

Class: wrong answer

Cause: Boundaries of text records

Known issue: Under a text key, a repeated header or a total row, as from `cat a.csv.gz b.csv.gz`, is sorted as a record without a warning.

Found in release 2.0 by the model tester "dataset-leads". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.

## Tests

- `tests/reproductions/dataset-leads/bug_609_repeated_csv_header_becomes_record.py`
