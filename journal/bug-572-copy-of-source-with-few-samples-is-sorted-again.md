# Bug 572: copy of source with few samples is sorted again

State: open

Class: wrong answer

Cause: Detection of overlapping files

Known issue: A reordered or embedded copy is sorted again if its source has samples only of its ends, as those of 1.1 to 1.3 and of outputs with over 300,000 sources do.

It is what release 2.0 left of [bug 53](bug-053-grown-copies.md), as a model tester's review of the journal found.
