# Bug 666: drain refuses live worker after restart

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "core-leads".

## Symptom

Just after a coordinator restart, `drain` of a live worker exited with 2.

## Cause

The leader refused a worker that it was still awaiting, and the client resolved the name among the workers that had already reconnected.

## Fix

The leader resolves the name. Unless the id of a connected worker is given, it holds the request until every awaited worker has arrived or is overdue. Retrying in the client was rejected: it cannot tell whether a second worker of that name is still awaited.

That missed a worker whose arrival the previous leader had not yet logged, which the script hit once under load. So a leader also holds a request for an unknown name during its first `work_loss_timeout`.

## Cost

After a restart, `drain` may wait about 6 s. A drain by name needs a coordinator of this release.

## Tests

- `tests/reproductions/core-leads/bug_666_drain_refuses_live_worker_after_restart.py`
