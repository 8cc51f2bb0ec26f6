# Bug 644: rebuild publishes restricted night for all

State: open

Class: security

Cause: File modes

Known issue: The documented rebuild of a restricted night silently publishes it, and its later outputs, for all users.

Found in release 2.0 by the model tester "guards".

## Tests

- `tests/reproductions/guards/bug_644_rebuild_publishes_restricted_night_for_all.py`
