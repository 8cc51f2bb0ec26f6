# Bug 118: wrong or forgotten slow verdicts redo surviving runs

State: open

Known issue: With slow disks, surviving runs can be redone beyond the 5% budget: after a takeover, after a brief stop of the job, or if most disks are equally slow. The output is correct; drain a worker whose disk stays slow.

Found by the model tester that reviewed the fault tests, on 2b3457f, with the simulator.

## Symptom

Seeds exceeded the budget for optional work by a factor of 1.5 to 2.4. All of them finished with a correct output.

## Cause

- A slow verdict is not logged. After a takeover or a new plan, a map skips the runs on the slow holder, and they move again.
- `serving_monitor.cc` counts a gap of up to 2 s, in which the job was stopped, as slowness.
- A busy holder can be found slow among equally slow disks.

## Fix

Not attempted yet.

## Tests

`KnownBugTest.BriefStopOfTheJobDoesNotHastenASlowVerdict` is an expected failure for the second cause: the verdict comes after 3.1 s instead of 5 s. It passes with `max_tick_gap` as the limit of the gap. The other two causes have no test.

A first form ran nine seeds of the report. All of them passed once each submission made one more storage call, since that gives a seed another run. They do not show that anything is fixed.
