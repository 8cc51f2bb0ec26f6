# Bug 520: nightly after backfill sorts resent file again

State: open

Class: wrong answer

Cause: Series and order of partitions

Known issue: After an undated first partition such as `backfill`, the nightly command starts another series and sorts a resent file again with status 0.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_520_nightly_after_backfill_sorts_resent_file_again.py`
