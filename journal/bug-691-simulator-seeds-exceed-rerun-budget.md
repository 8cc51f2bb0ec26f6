# Bug 691: simulator seeds exceed rerun budget

State: open

Class: broken promise

Cause: Repeated work

Known issue: Under many faults at once, repeated work can exceed the budget of 5%.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it. It is what release 2.0 left of [bug 301](bug-301-stream-reruns-exceed-the-budget.md).
