# Bug 198: each new plan restarts the wait for a blocked_reason

State: open

Known issue: If no task progresses while the input keeps changing, `blocked_reason` appears only 30 s after the last new plan. The job continues once the cause ends; check the workers' disks.

Found by the simulator (seed 92038947), in 1 of 40,000 seeds.

## Symptom

All disks were stalled, and the job was planned again five times in 33 s. It had no `blocked_reason` after 60 s without progress.

## Cause

A new plan starts a new execution, whose task sets measure the time without progress from their creation.

## Fix

Not attempted. `JobExecution::take_maps` could pass on the latest progress time of its task sets.

## Tests

`tests/known_bugs/test_known_repeated_work.py` has the seed as an expected failure.
