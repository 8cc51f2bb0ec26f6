# Bug 599: unlistable directory ignores checksum files

State: fixed

Class: wrong answer

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Symptom

A named file in a directory that could not be listed was sorted with status 0, although it differed from a readable `SHA256SUMS` beside it.

## Cause

The search took a denied listing for an empty one.

## Fix

A file below such a directory is refused unless some checksum file has given it a hash. The user can permit the listing, name the checksum file in `--input`, or pass `--include DIRECTORY`. The range files of outputs are exempt, since their manifests have checksums.

Rejected: opening the usual names. It misses `delivery.md5`, and without `s3:ListBucket` an absent key cannot be told from a forbidden one.

## Cost

Named files without any permission to list their directory need `--include DIRECTORY`, also if no checksum file exists.

## Tests

The script, and `test_file_in_a_directory_that_cannot_be_listed_needs_a_checksum_or_consent` in `tests/integration/test_input_checksums.py`.
