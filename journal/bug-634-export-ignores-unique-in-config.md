# Bug 634: export ignores unique in config

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.

## Symptom

`dataset export --config` ignores `unique` in that file, and exports every duplicate without a warning.

## Cause

The export took only the connection from `--config`.

## Fix

It also takes `unique`, `keep` and `duplicate-records`.

## Cost

An export with such a file now drops duplicates.

## Tests

- `tests/reproductions/dataset-leads/bug_634_export_ignores_unique_in_config.py`
