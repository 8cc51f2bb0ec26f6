# Bug 796: stalled overwrite mixes two versions

State: open

Class: wrong answer

Cause: Overwrites in place

Known issue: An overwrite in place that stalls through both reads, or that a mount hides, gives an output of two mixed versions with status 0.

It is what release 2.0 left of [bug 50](bug-050-mixed-versions.md), as a model tester's review of the journal found.
