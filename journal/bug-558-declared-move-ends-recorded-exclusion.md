# Bug 558: declared move ends recorded exclusion

State: open

Class: wrong answer

Cause: Recorded options of a partition

Known issue: After `dataset move-input`, a file that was excluded by its path is sorted into its old night with status 0.

Found in release 2.0 by the model tester "datasets".

## Tests

- `tests/reproductions/datasets/bug_558_declared_move_ends_recorded_exclusion.py`
