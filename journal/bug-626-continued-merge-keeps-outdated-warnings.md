# Bug 626: continued merge keeps outdated warnings

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "input".

## Symptom

A continued merge does not inherit the files that its input has come to lack, and `read --strict` accepts it.

## Cause

A job that kept its files also kept the provenance of its first listing.

## Fix

`can_keep_files` requires that the listing inherits the same lists and sources. Otherwise the job takes the listing, and keeps its ranges if the records are the same.

## Cost

None.

## Tests

- `tests/reproductions/input/bug_626_continued_merge_keeps_outdated_warnings.py`
