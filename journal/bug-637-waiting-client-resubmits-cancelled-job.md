# Bug 637: waiting client resubmits cancelled job

State: open

Class: wrong answer

Cause: Job history

Known issue: A waiting `submit` whose cancelled job has left the history of 1,000 jobs submits it again, and it is published.

Found in release 2.0 by the model tester "core-leads".

## Tests

- `tests/reproductions/core-leads/bug_637_waiting_client_resubmits_cancelled_job.py`
