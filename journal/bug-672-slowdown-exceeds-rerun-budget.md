# Bug 672: slowdown exceeds rerun budget

State: open

Class: broken promise

Cause: Health rules for workers

Known issue: A general slowdown, a brief stall or a faulty host reruns up to 2.5 times the budget of 5%, and runs that moved once stay on a worker that turns slow.

It is what release 2.0 left of [bug 118](bug-118-needless-slow-verdicts.md), as a model tester's review of the journal found.

## Tests

With release 2.0 (85e130fe), the simulator shows it with seeds 401005, 21016860, 24001803, 24017005, 24017183, 31005214, 92011190 and 92027966. [A shift of timing](simulator-checks-after-a-shift-of-timing.md) has since given every seed another history. These now pass although no cause was fixed, and were removed. Seed 91020165 and `--streams --seed 63102887`, whose cause was not traced, showed it at commit 28969790. `tests/known_bugs/test_known_repeated_work.py` has three scripted scenarios instead: underestimated streams, a general slowdown, and runs that have moved once.
