# Bug 793: files that share half are both sorted

State: open

Class: wrong answer

Cause: Detection of overlapping files

Known issue: Two files that share at most half of the smaller one are both sorted, and the shared records appear twice.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it. It is what release 2.0 left of [bug 53](bug-053-grown-copies.md).
