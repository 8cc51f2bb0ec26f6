# Bug 691: simulator seeds exceed rerun budget

State: open

Class: broken promise

Cause: Repeated work

Known issue: Under many faults at once, repeated work can exceed the budget of 5%.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it. It is what release 2.0 left of [bug 301](bug-301-stream-reruns-exceed-the-budget.md).

## Tests

With release 2.0 (85e130fe), `simulator --streams --seed 63001205` shows it. [A shift of timing](simulator-checks-after-a-shift-of-timing.md) has since given every seed another history. That seed now passes although no cause was fixed, so the bug has no test. A range of seeds is no substitute, since about one seed in thousands shows it, and no cause has been traced that a script could repeat.
