# Bug 701: small gzip files exceed worker memory

State: open

Class: broken promise

Cause: Memory bounds

Known issue: Thousands of small gzip files take a worker of 16 MiB to between 85 and 139 MiB, against a bound of 48.

Found in release 2.0 by the model tester "limits".

## Tests

- `tests/reproductions/limits/bug_701_small_gzip_files_exceed_worker_memory.py`
