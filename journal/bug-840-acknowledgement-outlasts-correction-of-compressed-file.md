# Bug 840: acknowledgement outlasts correction of compressed file

State: open

Class: broken promise

Cause: Pending files

Known issue: If an acknowledged change is compressed and later corrected, a return of the acknowledged content is skipped with status 0 instead of being reported again.

It is the remainder of [bug 917](bug-917-restored-compressed-change-cannot-be-applied.md), as its fix records.

## What is left to try

A correction can end the entries of the file's former name, as `dataset restore` does.

## Tests

- `tests/reproductions/late-fixes/bug_840_acknowledgement_outlasts_correction_of_compressed_file.py`
