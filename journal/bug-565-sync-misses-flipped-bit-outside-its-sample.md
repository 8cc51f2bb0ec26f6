# Bug 565: sync misses flipped bit outside its sample

State: open

Class: wrong answer

Cause: Checks of live outputs

Known issue: A flipped bit outside the 256 MiB that a sync samples leaves it at status 0, where 1.3 exited with 1.

It is what release 2.0 left of [bug 31](bug-031-late-output-not-verified.md), as a model tester's review of the journal found.
