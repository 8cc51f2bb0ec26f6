# Bug 548: pinned URLs drop since

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

Shards of a change feed that use `pinned_urls`, as the error advises, return all records instead of the changes.

## Cause

`pinned_urls` dropped `since`.

## Fix

Pinned URLs have the version of `--since`. A read applies it and refuses another one, and a job refuses such a URL.

## Cost

A program that wants all records must list the outputs without `since`.

## Tests

- `tests/reproductions/dataset-leads/bug_548_pinned_urls_drop_since.py`
- `test_pinned_urls_keep_the_versions_of_since_and_of_the_shards` in `tests/datasets/test_dataset_selection.py`
