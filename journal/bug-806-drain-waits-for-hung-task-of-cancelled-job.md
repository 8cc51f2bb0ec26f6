# Bug 806: drain waits for hung task of cancelled job

State: open

Class: hang

Cause: Hung mounts

Known issue: `drain` never ends for a worker with a task in a hung mount, even if that task's job is cancelled.

Found in release 2.0 by the model tester "operator".

## Cause

`Dispatcher::check_session` (`src/scheduler/dispatcher.cc`) needs `get_attempts_on(worker).empty()`, which counts aborted attempts that hang.

## Tests

- `tests/reproductions/operator/bug_806_drain_waits_for_hung_task_of_cancelled_job.py`
