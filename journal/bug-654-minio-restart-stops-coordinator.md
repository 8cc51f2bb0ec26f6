# Bug 654: MinIO restart stops coordinator

State: open

Class: crash

Cause: False 404 replies of MinIO

Known issue: During a rolling restart of MinIO, coordinators exit with `corrupt state log` on an intact state, for which the runbook gives up the state.

Found in release 2.0 by the model testers "core-leads" and "storage".

## Tests

- `tests/reproductions/core-leads/bug_654_minio_restart_stops_coordinator.py`
