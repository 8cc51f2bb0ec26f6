# Bug 949: unreadable outer checksum file refuses input

State: open

Class: broken promise

Cause: Search for checksum files

Known issue: An unreadable `SHA256SUMS` in any directory above the input refuses the job with only `Permission denied` or `AccessDenied`; pass `--exclude` with its path.

Found by a model tester of the fixes. Release 2.0 sorts the input, so it is a regression of the fixes of bugs 600 and 601. On MinIO it showed with a usual policy: `s3:ListBucket` on the bucket, `s3:GetObject` only below `team/`, and another team's `SHA256SUMS` at the bucket's root. Every job and sync below `team/` is then refused.

## Cause

`apply_lists` (`src/input/checksum_files.cc`) skips an outer file only if it was read, and otherwise adds the raw storage error, without a cause or advice. `DirectorySearch::add_results` (`src/input/checksum_search.cc`) tolerates a denied listing of an outer directory, since a permission that is limited to the input is usual, but the same does not hold for a denied read there.

## Tests

- `tests/reproductions/regressions/bug_949_unreadable_outer_checksum_file_refuses_input.py`
