# Bug 603: checksum file adds unnamed file

State: open

Class: wrong answer

Cause: Search for checksum files

Known issue: If `--input` names `scans[1].dat`, a checksum file beside it also adds `scans1.dat` to the output, with status 0.

Found in release 2.0 by the model tester "input".

## Tests

- `tests/reproductions/input/bug_603_checksum_file_adds_unnamed_file.py`
