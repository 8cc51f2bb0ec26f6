# Bug 791: last record of stalled upload has zeros

State: open

Class: wrong answer

Cause: Truncated files

Known issue: A stalled preallocated upload that lacks only the end of its last record is sorted with those zeros.

It is what release 2.0 left of [bug 23](bug-023-preallocated-upload.md), as a model tester's review of the journal found.
