# Bug 153: the Python reader does not reread a rotated credentials file

State: open

Known issue: A Python read from S3 fails if the keys in the credentials file are rotated and the old ones revoked meanwhile. Read again with a new `SortedOutput`, or keep the old keys valid until readers have finished.

Found by the model tester "connectors" (find 12), on 2b3457f.

## Symptom

The read failed with the store's refusal. `rangesort read` continued with the new keys.

## Cause

`S3Directory` (`python/rangesort/storage.py`) creates one botocore client, which reads static keys once.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_s3_clients.py`: `test_python_rereads_a_rotated_credentials_file`. It rotates the keys at the first request, not in the middle of a range.
