# Bug 689: lower memory writes ranges again

State: open

Class: broken promise

Cause: Repeated work

Known issue: An interrupted `sort` that is repeated with much less `--memory` writes its finished ranges again, and still leaves new files late.

It is what release 2.0 left of [bug 99](bug-099-lower-memory-restarts-sort.md), as a model tester's review of the journal found.
