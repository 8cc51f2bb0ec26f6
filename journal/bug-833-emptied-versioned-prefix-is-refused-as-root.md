# Bug 833: emptied versioned prefix is refused as root

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "clients".

## Cause

`check_root_is_empty`, `src/sync/dataset_sync.cc`, takes MinIO's common prefixes of delete markers for entries; `find_s3_staging_url` in `src/client/output_globs.cc` knows that case.

## Symptom

In a versioned MinIO bucket, a prefix whose objects were all deleted is refused as a new dataset's root until `dataset init`.

## Cause

The check of a new root took MinIO's prefixes of delete markers for entries.

## Fix

If a root on S3 seems to have entries, a recursive listing decides.

## Cost

One more listing before that refusal.

## Tests

- `tests/reproductions/clients/bug_833_emptied_versioned_prefix_is_refused_as_root.py`
