# Bug 606: mistyped JSON key collapses unique export

State: open

Class: wrong answer

Cause: Absent keys

Known issue: A mistyped JSON key in a dataset, or one file that spells the member differently, gives null keys without a warning, and `--unique` keeps one of those records.

Found in release 2.0 by the model tester "dataset-leads". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.

## Tests

- `tests/reproductions/dataset-leads/bug_606_mistyped_json_key_collapses_unique_export.py`
- `tests/reproductions/dataset-leads/bug_606_file_without_key_member_collapses_under_unique.py`
