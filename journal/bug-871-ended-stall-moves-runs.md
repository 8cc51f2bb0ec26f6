# Bug 871: a stall that has ended moves a holder's runs

State: fixed

Class: broken promise

Found by the simulator, with `--preemptions --seed 173` after a shift of timing. Release 2.0 has the same rule.

## Symptom

A disk stalled for 4.4 s. Its holder was found slow 0.4 s after the stall had ended, and all its maps ran again, outside the budget.

## Cause

The 5 s of a verdict included the time since the last heartbeat, and a last interval in which the holder was no longer busy.

## Fix

`ServingMonitor::is_slowness_confirmed` counts only the time up to the last heartbeat that still shows the symptom.

## Cost

A slow holder is found up to 0.4 s later. The scenario `slow-disk` takes 27 s before and after, in eight seeds.

## Tests

- `ServingTest.StallThatEndsBeforeItsConfirmationMovesNoRun`
