# Bug 579: MinIO restart lets old leader overwrite log

State: open

Class: loss

Cause: False 404 replies of MinIO

Known issue: While three MinIO hosts are down one at a time, a replaced leader overwrites its successor's segments, so an accepted job is lost and a cancelled one published.

Found in release 2.0 by the model tester "core-leads".

## Tests

- `tests/reproductions/core-leads/bug_579_minio_restart_lets_old_leader_overwrite_log.py`
