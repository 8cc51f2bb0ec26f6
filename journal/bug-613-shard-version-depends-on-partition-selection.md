# Bug 613: shard version depends on partition selection

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "user".

## Symptom

With one tagged `--shard-version`, `--partition` or `--from` still moves the bounds, so most keys change their shard with status 0.

## Cause

The tagged version was resolved with the read's own partitions and keys.

## Fix

The bounds of `--shard-version` come from all outputs of that version that have the read's format, without conditions on keys. A newer night and pinned URLs so work too.

## Cost

A read with `--shard-version` reads all manifests of that version. Its bounds differ from those of release 2.0 if it selects partitions or keys.

## Tests

- `tests/reproductions/user/bug_613_shard_version_depends_on_partition_selection.py`
- `test_pinned_urls_keep_the_versions_of_since_and_of_the_shards` in `tests/datasets/test_dataset_selection.py`
