# Bug 583: absent mount gets new state

State: open

Class: loss

Cause: Absent mounts

Known issue: With no saved id and only new workers, an absent mount of `--state` gets a new state, and the accepted jobs are not seen.

It is what release 2.0 left of [bug 7](bug-007-output-beneath-mount-point.md), as a model tester's review of the journal found.
