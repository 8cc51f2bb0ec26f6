# Bug 673: large stream stays on slow worker

State: open

Class: broken promise

Cause: Health rules for workers

Known issue: If nearly all workers are slow, the map of a large compressed file stays on a slow one until it is drained.

It is what release 2.0 left of [bug 119](bug-119-restarted-reruns-and-missing-backups.md), as a model tester's review of the journal found.

## Tests

With release 2.0 (85e130fe), the simulator shows it with seeds 91009665 and 17006330. [A shift of timing](simulator-checks-after-a-shift-of-timing.md) has since given every seed another history. The expected failure in `tests/known_bugs/test_known_repeated_work.py` is therefore a scripted scenario, `StreamReachesTheFastWorkerWithoutARecentMap`.

## Why it stays open

If all workers but one are slow, the fast one may have no task that would show its speed. Two situations look the same to the coordinator: all idle workers are slow, or one is fast. Only a trial on each tells them apart, and the budget covers two. A fix needs a speed probe on the workers, which is a new feature.
