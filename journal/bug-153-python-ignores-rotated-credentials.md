# Bug 153: the Python reader does not reread a rotated credentials file

State: fixed

Found by the model tester "connectors" (find 12), on 2b3457f.

## Symptom

The read failed with the store's refusal. `rangesort read` continued with the new keys.

## Cause

`S3Directory` (`python/rangesort/storage.py`) creates one botocore client, which reads static keys once.

## Fix

After a refusal of static keys, the reader creates a new client. If that has other keys and the same endpoint, the request is repeated once. botocore renews temporary credentials itself.

## Cost

Each refused request reads the credentials again, or runs `credential_process`.

## Tests

`test_python_rereads_a_rotated_credentials_file` in `tests/integration/test_s3_clients.py` failed before. `test_python_reports_refused_keys_at_once` is the ordinary case. The original script passes.
