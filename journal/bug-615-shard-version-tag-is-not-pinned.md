# Bug 615: shard version tag is not pinned

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "clients".

## Symptom

If the tag of `shard_version` moves between two shards of one `SortedOutput`, they lose or repeat records without an error.

## Cause

Python kept the tag's name, and each read resolved it.

## Fix

The pinned URLs have its number, and every read uses those URLs.

## Cost

An unknown tag raises in the constructor.

## Tests

- `tests/reproductions/clients/bug_615_shard_version_tag_is_not_pinned.py`
- `test_pinned_urls_keep_the_versions_of_since_and_of_the_shards` in `tests/datasets/test_dataset_selection.py`
