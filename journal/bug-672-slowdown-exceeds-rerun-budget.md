# Bug 672: slowdown exceeds rerun budget

State: open

Class: broken promise

Cause: Health rules for workers

Known issue: A general slowdown, a brief stall or a faulty host reruns up to 2.5 times the budget of 5%, and runs that moved once stay on a worker that turns slow.

It is what release 2.0 left of [bug 118](bug-118-needless-slow-verdicts.md), as a model tester's review of the journal found.
