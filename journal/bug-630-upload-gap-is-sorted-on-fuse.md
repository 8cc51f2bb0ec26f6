# Bug 630: upload gap is sorted on FUSE

State: open

Class: wrong answer

Cause: Holes in files

Known issue: On a file system that hides holes, an upload with an unwritten middle or last block is sorted with its zeros, with status 0.

It is what release 2.0 left of [bug 23](bug-023-preallocated-upload.md), as a model tester's review of the journal found.

## Tests

- `tests/reproductions/known/bug_630_upload_gap_is_sorted_on_fuse.py`
