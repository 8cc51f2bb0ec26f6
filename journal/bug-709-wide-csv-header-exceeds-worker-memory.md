# Bug 709: wide CSV header exceeds worker memory

State: open

Class: broken promise

Cause: Memory bounds

Known issue: A CSV header of 100,000 columns or more takes a worker beyond its bound, to over 220 MiB with a million.

Found in release 2.0 by the model testers "limits" and "datapath".

## Tests

- `tests/reproductions/limits/bug_709_wide_csv_header_exceeds_worker_memory.py`
