# Bug 693: flapping scratch costs reruns

State: open

Class: broken promise

Cause: Repeated work

Known issue: A scratch directory that vanishes and returns every few milliseconds costs reruns of intact runs.

It is what release 2.0 left of [bug 436](bug-436-run-lost-as-its-mount-returns.md), as a model tester's review of the journal found.

## Tests

- `test_run_is_kept_if_its_directory_vanishes_for_moments` in `tests/known_bugs/test_known_lost_runs.py`
