# Bug 704: large text records exceed small worker memory

State: open

Class: broken promise

Cause: Memory bounds

Known issue: In a mixed cluster, `verify` or the commit takes a worker of 16 MiB to about 80 MiB for text records of 12 MiB.

Found in release 2.0 by the model tester "history".

## Tests

- `tests/reproductions/history/bug_704_large_text_records_exceed_small_worker_memory.py`
