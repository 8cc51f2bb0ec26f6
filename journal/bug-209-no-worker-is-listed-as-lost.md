# Bug 209: no worker is listed as lost if none returns after a restart

State: fixed

Found by the model tester "operator5" (find 6), on 46b7c4b. Release 1.2 has it too.

## Symptom

With all three workers dead after a restart of the coordinator, `rangesort_workers{state="lost"}` stayed 0, so `RangesortWorkersLost` did not fire.

## Cause

A new leader logs the loss of its awaited workers only once one worker has connected, because all may still be with a replaced leader. The list showed only logged losses.

## Fix

The list and the metric also show an awaited worker as `lost` once its timeout has passed. The scheduler waits as before.

## Cost

None.

## Tests

`test_workers_are_lost_if_none_returns_after_a_restart_of_the_coordinator` timed out before. The original script passes.
