# Bug 543: undelivered night is reported nowhere

State: open

Class: wrong answer

Cause: Completeness of a dataset's partitions

Known issue: A night that was never delivered leaves no trace once the next is sorted, and the month passes `--strict`.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_543_undelivered_night_is_reported_nowhere.py`
