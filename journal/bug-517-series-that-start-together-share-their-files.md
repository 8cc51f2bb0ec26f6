# Bug 517: series that start together share their files

State: open

Class: wrong answer

Cause: Series and order of partitions

Known issue: Two series whose first commands overlap in time become one, and one of them lacks every shared file with status 0.

Found in release 2.0 by the model testers "datasets" and "operator".

## Tests

- `tests/reproductions/datasets/bug_517_series_that_start_together_share_their_files.py`
- `tests/reproductions/operator/bug_517_concurrent_first_nights_merge_two_series.py`
