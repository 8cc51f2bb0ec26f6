# Bug 718: plain zstd before seekable file is called corrupt

State: open

Class: broken promise

Cause: Refusal of valid input

Known issue: A valid concatenation of a plain and a seekable zstd file, which 1.3 sorts, is called corrupt.

Found in release 2.0 by the model tester "specs".

## Tests

- `tests/reproductions/specs/bug_718_plain_zstd_before_seekable_file_is_called_corrupt.py`
