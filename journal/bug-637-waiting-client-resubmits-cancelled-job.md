# Bug 637: waiting client resubmits cancelled job

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "core-leads".

## Symptom

A waiting `submit` whose cancelled job has left the history of 1,000 jobs submits it again, and it is published.

## Cause

The history dropped jobs in the order of their creation, and the client took any unknown job for lost state.

## Fix

Jobs leave in the order of their end. The state keeps the latest submission time of a job that left without a success, and a waiting client of an unknown job that is not newer exits with 1.

## Cost

One member of the state and one of the request. A client that was paused while 1,000 other jobs ended may exit with 1 for a successful job.

## Tests

- `tests/reproductions/core-leads/bug_637_waiting_client_resubmits_cancelled_job.py`
- `JobsLeaveInTheOrderOfTheirEndAndACancelledOneLeavesItsSubmitTime` in `src/proto/job_history_test.cc`
- `test_paused_client_does_not_submit_a_cancelled_job_that_has_left_the_history` in `tests/faults/test_command_identity.py`
