# Bug 674: restart stops spreading of runs

State: open

Class: broken promise

Cause: Health rules for workers

Known issue: After a coordinator restart, a running job no longer spreads its runs to new hosts, and takes twice as long.

Found in release 2.0 by the model tester "core-leads". It is what release 2.0 left of [bug 309](bug-309-no-spreading-after-a-takeover.md).

## Tests

- `tests/reproductions/core-leads/bug_674_restart_stops_spreading_of_runs.py`
