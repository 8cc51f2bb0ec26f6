# Bug 548: pinned URLs drop since

State: open

Class: wrong answer

Cause: Completeness of a dataset's partitions

Known issue: Shards of a change feed that use `pinned_urls`, as the error advises, return all records instead of the changes.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_548_pinned_urls_drop_since.py`
