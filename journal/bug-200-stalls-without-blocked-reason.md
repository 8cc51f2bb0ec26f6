# Bug 200: a job with stalled and paused workers has no `blocked_reason`

State: open

Known issue: In a simulation with many disk stalls, pauses and drains at once, a job made no progress for over 60 s without a `blocked_reason`. Check `rangesort workers` if the progress stops.

Found by a model that ran the simulator, in seed 92053213 on df28d6b.

## Symptom

The maps made no progress for 60 s, during many disk stalls, pauses and drains, and the status gave no reason.

## Cause

Not established. It has not been shown on real processes.

## Fix

Not attempted.

## Tests

That seed is an expected failure in `tests/known_bugs/test_known_repeated_work.py`.
