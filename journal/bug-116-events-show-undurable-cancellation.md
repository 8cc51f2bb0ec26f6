# Bug 116: events shows a cancellation that a restart takes back

State: open

Known issue: While the state log cannot be written, `events` can list `job_cancelled` for a job that continues after a coordinator restart. Rely on the exit status of `cancel`, and repeat it until it is 0.

Found by the model tester "leads" (find 9), on 2b3457f.

## Symptom

The store stalled during `cancel`, and the coordinator was killed. The job was published after its cancellation had been listed.

## Cause

`Scheduler::handle_request` (`src/scheduler/scheduler.cc`) returns the events in memory without waiting for the log, as does the HTTP API.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_coordinator.py`: `test_events_show_no_cancellation_that_a_restart_takes_back`. It does not cover the API, or the wrong `phase` that `status` showed meanwhile.
