# Bug 547: pinned URLs lose warning of expired changes

State: open

Class: wrong answer

Cause: Completeness of a dataset's partitions

Known issue: Reads of pinned URLs pass `--strict` although a selected night has no output, or expired with unread changes.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_547_pinned_urls_lose_warning_of_expired_changes.py`
