# Bug 673: large stream stays on slow worker

State: open

Class: broken promise

Cause: Health rules for workers

Known issue: If nearly all workers are slow, the map of a large compressed file stays on a slow one until it is drained.

It is what release 2.0 left of [bug 119](bug-119-restarted-reruns-and-missing-backups.md), as a model tester's review of the journal found.
