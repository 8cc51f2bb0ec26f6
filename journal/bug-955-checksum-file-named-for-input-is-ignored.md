# Bug 955: checksum file named for input is ignored

State: fixed

Class: wrong answer

Found by a model tester of the fixes. Release 2.0 has it too. The fix of bug 601 had closed the case of absolute paths, and that of bug 948 opened it again as a documented cost. The output of `sha256sum scans/NIGHT/* > scans/NIGHT.sha256` was never applied.

## Symptom

`scans/NIGHT.sha256` is ignored without a notice if its paths have further leading directories, such as a producer's absolute ones, so a truncated file of `scans/NIGHT` is sorted.

## Cause

`ChecksumMatcher::add_outer_entries` (`src/input/checksum_files.cc`) removes no producer's directory and skips `check_unapplied_file`. That suits `SHA256SUMS`, which may be meant for other files. A file that is named for the input's directory is meant for it, and the same file inside that directory is applied.

## Fix

If its paths do not lead to the input as written, a checksum file that is named for a directory loses the leading directories up to that name (`rebase_on_named_directory`). Paths without the name are treated as in a file inside that directory, if the input is directly in it. Removing any leading directories was rejected, since it reopens bug 948 for `all/all.sha256`. A relative path that exists as written is kept: a model tester showed that the first version of this fix applied `raw/NIGHT/a.dat` to `NIGHT/a.dat`.

## Cost

A checksum file that has the directory's name, but describes another directory of that name, now fails the job and needs `--exclude`.

## Tests

- `tests/reproductions/regressions/bug_955_checksum_file_named_for_input_is_ignored.py`
- `test_checksum_file_named_for_a_directory_may_have_a_producers_paths` in `tests/integration/test_input_checksums.py`
