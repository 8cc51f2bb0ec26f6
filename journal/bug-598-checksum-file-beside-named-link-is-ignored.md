# Bug 598: checksum file beside named link is ignored

State: open

Class: wrong answer

Cause: Search for checksum files

Known issue: If `--input` names a file or directory by a link, the checksum file beside the link is not applied, and a cut file is sorted with status 0.

Found in release 2.0 by the model tester "input".

## Tests

- `tests/reproductions/input/bug_598_checksum_file_beside_named_link_is_ignored.py`
