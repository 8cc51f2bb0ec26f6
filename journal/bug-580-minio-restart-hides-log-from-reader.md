# Bug 580: MinIO restart hides log from reader

State: open

Class: wrong answer

Cause: False 404 replies of MinIO

Known issue: During a rolling restart of MinIO, `read ROOT/NAME --strict` takes an output for standalone, and returns withdrawn records with status 0.

Found in release 2.0 by the model tester "core-leads".

## Tests

- `tests/reproductions/core-leads/bug_580_minio_restart_hides_log_from_reader.py`
