# Bug 600: unreadable checksum file is ignored

State: open

Class: wrong answer

Cause: Search for checksum files

Known issue: With a glob or a named file, a checksum file that is a broken link or gives EIO is ignored, and a cut file is sorted with status 0.

Found in release 2.0 by the model tester "storage".

## Tests

- `tests/reproductions/storage/bug_600_unreadable_checksum_file_is_ignored.py`
