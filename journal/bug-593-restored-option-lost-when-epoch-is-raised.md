# Bug 593: restored option lost when epoch is raised

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "history".

## Symptom

`--restored` has no effect if a worker's first message raises the epoch, and cancelled jobs are
published.

## Cause

The option was cleared at the first election. A worker's higher epoch ended that epoch before its
first records, the failures, were written.

## Fix

The option holds until those records are durable, or the elected state has no unfinished job.

## Cost

None.

## Tests

- `tests/reproductions/history/bug_593_restored_option_lost_when_epoch_is_raised.py`
- `test_restored_option_outlasts_an_epoch_that_a_worker_ends_at_once` in `tests/faults/test_restored_state.py`. The script is marked `large`; this test gates the race, and failed three times of three with the old rule put back.
