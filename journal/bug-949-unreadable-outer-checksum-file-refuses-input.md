# Bug 949: unreadable outer checksum file refuses input

State: fixed

Class: broken promise

Found by a model tester of the fixes. Release 2.0 sorts the input, so it is a regression of the fixes of bugs 600 and 601. On MinIO it showed with a usual policy: `s3:ListBucket` on the bucket, `s3:GetObject` only below `team/`, and another team's `SHA256SUMS` at the bucket's root. Every job and sync below `team/` is then refused.

## Symptom

Another user's unreadable `SHA256SUMS` above the input refused the job with a bare `Permission denied`.

## Cause

The storage error was reported without its cause or a way out.

## Fix

The error says that the checksum file may list the input, and prints the `--exclude` that skips it. The refusal stays: the file is known to exist, and its name claims the whole directory. Skipping it would take a denial for an absence, as in [bug 600](bug-600-unreadable-checksum-file-is-ignored.md).

## Cost

Input below such a file needs that option.

## Tests

The script, and `test_forbidden_checksum_file_above_the_input_can_be_excluded_as_advised` in `tests/integration/test_input_checksums.py`.
