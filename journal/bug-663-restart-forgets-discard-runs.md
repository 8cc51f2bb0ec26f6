# Bug 663: restart forgets discard runs

State: open

Class: hang

Cause: Draining workers

Known issue: A coordinator restart forgets `drain --discard-runs`, so the worker waits again without limit.

Found in release 2.0 by the model tester "history". It is what release 2.0 left of [bug 95](bug-095-drain-drops-runs.md).

## Tests

- `tests/reproductions/history/bug_663_restart_forgets_discard_runs.py`
