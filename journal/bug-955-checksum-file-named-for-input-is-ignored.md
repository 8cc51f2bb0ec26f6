# Bug 955: checksum file named for input is ignored

State: open

Class: wrong answer

Cause: Search for checksum files

Known issue: `scans/NIGHT.sha256` is ignored without a notice if its paths have further leading directories, such as a producer's absolute ones, so a truncated file of `scans/NIGHT` is sorted.

Found by a model tester of the fixes. Release 2.0 has it too. The fix of bug 601 had closed the case of absolute paths, and that of bug 948 opened it again as a documented cost. The output of `sha256sum scans/NIGHT/* > scans/NIGHT.sha256` was never applied.

## Cause

`ChecksumMatcher::add_outer_entries` (`src/input/checksum_files.cc`) removes no producer's directory and skips `check_unapplied_file`. That suits `SHA256SUMS`, which may be meant for other files. A file that is named for the input's directory is meant for it, and the same file inside that directory is applied.

## Tests

- `tests/reproductions/regressions/bug_955_checksum_file_named_for_input_is_ignored.py`
