# Bug 736: repeated sync waits for own transaction

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "storage".

## Symptom

After one storage error, a local sync is refused for 10 minutes by its own open transaction.

## Cause

The local processes' state, which has the cluster id, was deleted whenever it had no job.

## Fix

It stays while the log has, or may have, an open transaction of that cluster.

## Cost

One more opening of the log for each local command that has run a job.

## Tests

- `tests/reproductions/storage/bug_736_repeated_sync_waits_for_own_transaction.py`
