# Bug 116: events shows a cancellation that a restart takes back

State: fixed

Found by the model tester "leads" (find 9), on 2b3457f.

## Symptom

The store stalled during `cancel`, and the coordinator was killed. The job was published after its cancellation had been listed.

## Cause

`Scheduler::handle_request` (`src/scheduler/scheduler.cc`) returns the events in memory without waiting for the log, as does the HTTP API.

## Fix

`JobRegistry` remembers the event count and the phase of a job at each end or expiry, until that is durable. Meanwhile `events` and the API stop before that event, and `status` shows that phase, as it already showed the earlier state.

Rejected: showing only durable events of every type. The others report what did happen, and explain an outage of the log.

## Cost

None.

## Tests

`test_events_show_no_cancellation_that_a_restart_takes_back` fails on e733443. `leads/events_show_undurable_cancellation.py` passes. The API uses the same function, and has no test of its own.
