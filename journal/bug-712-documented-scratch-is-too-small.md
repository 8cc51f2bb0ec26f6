# Bug 712: documented scratch is too small

State: open

Class: broken promise

Cause: Scratch capacity

Known issue: With compressed input, a lost worker or a corrected prepared file, scratch of 1.02 to 1.33 times the input ends in `scratch_exhausted`.

It is what release 2.0 left of [bug 93](bug-093-documented-scratch-too-small.md), as a model tester's review of the journal found.
