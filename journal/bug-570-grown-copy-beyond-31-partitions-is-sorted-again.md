# Bug 570: grown copy beyond 31 partitions is sorted again

State: open

Class: wrong answer

Cause: Detection of overlapping files

Known issue: A grown or cut copy of a source that is over 31 partitions away is sorted again with status 0.

Found in release 2.0 by the model tester "dataset-leads". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.

## Tests

- `tests/reproductions/dataset-leads/bug_570_grown_copy_beyond_31_partitions_is_sorted_again.py`
