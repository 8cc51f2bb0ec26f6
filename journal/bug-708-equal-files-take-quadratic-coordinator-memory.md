# Bug 708: equal files take quadratic coordinator memory

State: open

Class: broken promise

Cause: Memory bounds

Known issue: Equal files in two partitions cost the coordinator quadratic memory and time, 4.2 GiB for 20,000.

Found in release 2.0 by the model tester "limits".

## Tests

- `tests/reproductions/limits/bug_708_equal_files_take_quadratic_coordinator_memory.py`
