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

`tests/known_bugs/test_known_repeated_work.py` is an expected failure. Any change of the scheduler gives its seeds other runs: all nine seeds of the report passed after one more storage call was added for each submission. Its present seeds fail the same check, but were not traced to one of the three causes.
