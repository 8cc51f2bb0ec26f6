# Bug 581: MinIO quorum loss omits intact file

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "storage".

## Symptom

While MinIO lacks read quorum, `--max-bad-files` omits an intact file that the store still lists,
and the job succeeds with a warning.

## Cause

MinIO answers 404 for an object that is online on fewer than half of its set's drives. A read of a
listed file that got it made the file a bad one.

## Fix

A ranged read that gets 404 lists the key. If it is listed, the error is an outage. See
[minio-parity](minio-parity.md).

## Cost

One listing for each such 404.

## Tests

- `tests/reproductions/storage/bug_581_minio_quorum_loss_omits_intact_file.py`
- `test_hidden_input_is_no_bad_file`
