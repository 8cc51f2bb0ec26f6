# Bug 569: CSV with other quoting is sorted twice

State: open

Class: wrong answer

Cause: Detection of overlapping files

Known issue: A CSV file that is sent again with other quoting is sorted twice with status 0.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_569_csv_with_other_quoting_is_sorted_twice.py`
