# Bug 961: distant copy with other ends is sorted twice

State: open

Class: wrong answer

Cause: Detection of overlapping files

Known issue: A copy of a source that is over 31 partitions away is sorted again with status 0 if its first and its last records have both changed.

A model reviewer listed it as the remainder of [bug 570](bug-570-grown-copy-beyond-31-partitions-is-sorted-again.md). No fix was attempted.

## What is left to try

Add a few of each source's smallest record hashes to its `.ends` index. They do not depend on a record's position.

## Tests

The expected failure is in `tests/known_bugs/test_known_repeated_deliveries.py`.
