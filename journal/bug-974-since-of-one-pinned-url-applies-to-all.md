# Bug 974: since of one pinned url applies to all

State: fixed

Class: wrong answer

Found by a developer who read the code of related fixes.

## Symptom

A read of URLs with and without `&since` returns only the changes of all of them, with status 0.

## Cause

`OutputUrls::inherit_selection` took a missing `since` for agreement.

## Fix

A read refuses that mixture.

## Cost

None.

## Tests

`test_pinned_urls_keep_the_versions_of_since_and_of_the_shards` in `tests/datasets/test_dataset_selection.py`.
