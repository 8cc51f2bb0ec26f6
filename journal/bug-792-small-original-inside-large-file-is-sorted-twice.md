# Bug 792: small original inside large file is sorted twice

State: open

Class: wrong answer

Cause: Detection of overlapping files

Known issue: A small original that is corrected or reordered inside a much larger file, or one of under 16 records in a grown copy, is sorted twice with status 0.

It is what release 2.0 left of [bug 53](bug-053-grown-copies.md), as a model tester's review of the journal found.
