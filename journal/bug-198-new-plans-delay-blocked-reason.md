# Bug 198: each new plan restarts the wait for a blocked_reason

State: fixed

Found by the simulator (seed 92038947), in 1 of 40,000 seeds.

## Symptom

All disks were stalled, and the job was planned again five times in 33 s. It had no `blocked_reason` after 60 s without progress.

## Cause

A new plan starts a new execution, whose task sets measure the time without progress from their creation.

## Fix

An execution that inherits running maps also inherits the time of the last progress.

## Cost

None.

## Tests

`simulation/known_seed_92038947` failed before the fix, which changes only the status and so not the seed's run. A later change of the scheduler may give it another run; there is no unit test.
