# Bug 26: a glob's final slash is ignored

State: fixed

Found by the model tester "input" (find 20), on 2b3457f.

## Symptom

`scans/*/` also sorted the files in `scans`.

## Cause

`normalize_url` dropped the slash, and the walk used `prefix_urls` only without a glob.

## Fix

The slash stays in the URL of a glob, so the manifest, `verify --input` and a merge's search for late files have it too. With the slash in `prefix_urls`, which no output records, a merge would call those files late. `--exclude 'depot*/'` had the same mistake, and now keeps `depot.dat`.

## Cost

The URL is part of a job's identity, so a command repeats such a job of an earlier release only without the slash. No format changes.

## Tests

In `tests/integration/test_input_patterns.py`: `test_glob_with_a_final_slash_matches_only_directories` got 100 records for 50 on 1.2. The original script passes.
