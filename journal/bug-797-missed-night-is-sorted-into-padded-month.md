# Bug 797: missed night is sorted into padded month

State: open

Class: wrong answer

Cause: Series and order of partitions

Known issue: The nightly command of 1 October sorts a missed 30 September into `month=09` beside `month=9`, and a strict read of September lacks it with status 0.

Found in release 2.0 by the model tester "ledger-finds".

## Tests

- `tests/reproductions/ledger-finds/bug_797_missed_night_is_sorted_into_padded_month.py`
