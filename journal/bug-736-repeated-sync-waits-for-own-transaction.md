# Bug 736: repeated sync waits for own transaction

State: open

Class: broken promise

Cause: Aborted dataset transactions

Known issue: After one storage error, a local sync is refused for 10 minutes by its own open transaction.

Found in release 2.0 by the model tester "storage".

## Tests

- `tests/reproductions/storage/bug_736_repeated_sync_waits_for_own_transaction.py`
