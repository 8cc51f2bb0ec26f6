# Bug 547: pinned URLs lose warning of expired changes

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

Reads of pinned URLs pass `--strict` although a selected night has no output, or expired with unread changes.

## Cause

A pinned URL named an output, and nothing of its selection.

## Fix

A pinned URL also has the count and the first of its selection's omissions, and whether that was a root with expired partitions. See [the decision](pinned-selections.md).

## Cost

Release 2.0 cannot open such a URL. Those of a complete selection without expired partitions are unchanged.

## Tests

- `tests/reproductions/dataset-leads/bug_547_pinned_urls_lose_warning_of_expired_changes.py`
- `test_every_consumer_learns_of_an_omitted_partition` in `tests/datasets/test_dataset_selection.py`
