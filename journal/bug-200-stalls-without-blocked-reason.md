# Bug 200: a job with stalled and paused workers has no `blocked_reason`

State: fixed

Found by a model that ran the simulator, in seed 92053213 on df28d6b.

## Symptom

The maps made no progress for 60 s, during many disk stalls, pauses and drains, and the status gave no reason.

## Cause

A paused worker returned in a new session, and its hung maps were adopted with a progress of zero. Their first heartbeat repeated the fraction that they had reached long before, which `TaskSet::handle_tick` took for progress. Each such return put off the `blocked_reason` by 30 s. It has not been shown on real processes.

## Fix

The first report of an adopted attempt is its `initial_fraction`, and only a higher one is progress of the job. No assignment depends on it, and it has no cost.

## Tests

That seed failed before, and is now `simulation/known_seed_92053213`. `EarlierProgressIsNotNew` in `src/scheduler/repeated_work_test.cc` covers the cause.
