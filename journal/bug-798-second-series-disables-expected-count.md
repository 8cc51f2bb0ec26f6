# Bug 798: second series disables expected count

State: open

Class: wrong answer

Cause: Series and order of partitions

Known issue: With a second series, `--expect-records` is checked against that series, and a short night is committed.

Found in release 2.0 by the model tester "ledger-finds".

## Tests

- `tests/reproductions/ledger-finds/bug_798_second_series_disables_expected_count.py`
