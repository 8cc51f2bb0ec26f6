# Bug 578: MinIO false 404 replaces confirmed output

State: open

Class: loss

Cause: False 404 replies of MinIO

Known issue: After two partial outages of MinIO it answers 404 for confirmed objects, and commands silently overwrite log entries, outputs and state, vacuum a tagged version and publish a cancelled job.

Found in release 2.0 by the model tester "core-leads".

## Tests

- `tests/reproductions/core-leads/bug_578_minio_false_404_replaces_confirmed_output.py`
- `tests/reproductions/core-leads/bug_578_minio_false_404_vacuums_tagged_version.py`
- `tests/reproductions/core-leads/bug_578_minio_false_404_revives_cancelled_job.py`
