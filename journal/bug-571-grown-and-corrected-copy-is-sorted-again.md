# Bug 571: grown and corrected copy is sorted again

State: open

Class: wrong answer

Cause: Detection of overlapping files

Known issue: A copy that has grown tenfold and is 25% corrected is sorted again in 13 to 20% of cases (1.3: 2%), and a corrected one in the middle of a large file in up to 57%.

It is what release 2.0 left of [bug 53](bug-053-grown-copies.md), as a model tester's review of the journal found.
