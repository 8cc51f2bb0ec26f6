# Bug 654: MinIO restart stops coordinator

State: fixed

Class: crash

Found in release 2.0 by the model testers "core-leads" and "storage".

## Symptom

During a rolling restart of MinIO, coordinators exit with `corrupt state log` on an intact state,
for which the runbook gives up the state.

## Cause

MinIO answers 404 for an object that is online on fewer than half of its set's drives. A replay took
it for a missing segment, which is fatal.

## Fix

On S3, a segment that the listing or a later segment vouches for is unavailable and never missing.
The coordinator waits, and names the file. See [minio-parity](minio-parity.md).

## Cost

A segment that was really deleted from a bucket makes coordinators wait instead of exit.

## Tests

- `tests/reproductions/core-leads/bug_654_minio_restart_stops_coordinator.py`
- `test_coordinator_waits_for_a_hidden_segment`
