# Bug 665: drain deletes runs of another cluster

State: open

Class: broken promise

Cause: Draining workers

Known issue: A drain deletes the runs of another cluster's stopped worker in a shared scratch directory.

Found in release 2.0 by the model tester "guards".

## Tests

- `tests/reproductions/guards/bug_665_drain_deletes_runs_of_another_cluster.py`
