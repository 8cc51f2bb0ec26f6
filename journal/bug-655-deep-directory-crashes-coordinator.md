# Bug 655: deep directory crashes coordinator

State: open

Class: crash

Cause: Directory traversal

Known issue: 2,000 nested directories in the input end the coordinator with SIGSEGV.

Found in release 2.0 by the model tester "limits".

## Tests

- `tests/reproductions/limits/bug_655_deep_directory_crashes_coordinator.py`
