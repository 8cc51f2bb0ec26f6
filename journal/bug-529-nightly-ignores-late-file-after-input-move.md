# Bug 529: nightly ignores late file after input move

State: open

Class: wrong answer

Cause: Assignment of files to partitions

Known issue: After the input has moved, the nightly command ignores late files of earlier nights with status 0, and those nights are `complete`.

Found in release 2.0 by the model tester "operator".

## Tests

- `tests/reproductions/operator/bug_529_nightly_ignores_late_file_after_input_move.py`
