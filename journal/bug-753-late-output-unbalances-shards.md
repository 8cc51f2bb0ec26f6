# Bug 753: late output unbalances shards

State: open

Class: broken promise

Cause: Shards

Known issue: If a night's first output is small, one shard gets 96% of its records.

Found in release 2.0 by the model tester "clients".

## Tests

- `tests/reproductions/clients/bug_753_late_output_unbalances_shards.py`
