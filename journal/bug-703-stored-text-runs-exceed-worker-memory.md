# Bug 703: stored text runs exceed worker memory

State: open

Class: broken promise

Cause: Memory bounds

Known issue: With text and `--run-storage`, a worker of 16 MiB that takes over stored runs reaches 65 to 150 MiB.

Found in release 2.0 by the model tester "core-leads". It is what release 2.0 left of [bug 308](bug-308-stored-runs-exceed-worker-memory.md).

## Tests

- `tests/reproductions/core-leads/bug_703_stored_text_runs_exceed_worker_memory.py`
