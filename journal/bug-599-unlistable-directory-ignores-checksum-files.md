# Bug 599: unlistable directory ignores checksum files

State: open

Class: wrong answer

Cause: Search for checksum files

Known issue: If listing the input's directory is denied, on POSIX or by an S3 policy, its checksum files are ignored, and a cut file is sorted with status 0.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Tests

- `tests/reproductions/known/bug_599_unlistable_directory_ignores_checksum_files.py`
