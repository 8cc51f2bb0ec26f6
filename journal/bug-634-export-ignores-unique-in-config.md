# Bug 634: export ignores unique in config

State: open

Class: wrong answer

Cause: Deduplication

Known issue: `dataset export --config` ignores `unique` in that file, and exports every duplicate without a warning.

Found in release 2.0 by the model tester "dataset-leads". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.

## Tests

- `tests/reproductions/dataset-leads/bug_634_export_ignores_unique_in_config.py`
