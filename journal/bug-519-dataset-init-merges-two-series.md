# Bug 519: dataset init merges two series

State: open

Class: wrong answer

Cause: Series and order of partitions

Known issue: `dataset init` joins two series whose names differ only in digits or whose keys are equal, and every new night of the second has 0 records.

Found in release 2.0 by the model tester "operator".

## Tests

- `tests/reproductions/operator/bug_519_dataset_init_merges_two_series.py`
