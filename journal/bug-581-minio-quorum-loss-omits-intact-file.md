# Bug 581: MinIO quorum loss omits intact file

State: open

Class: wrong answer

Cause: False 404 replies of MinIO

Known issue: While MinIO lacks read quorum, `--max-bad-files` omits an intact file that the store still lists, and the job succeeds with a warning.

Found in release 2.0 by the model tester "storage".

## Tests

- `tests/reproductions/storage/bug_581_minio_quorum_loss_omits_intact_file.py`
