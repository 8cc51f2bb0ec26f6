# Bug 150: with an empty `AWS_CA_BUNDLE`, Python accepts any certificate

State: fixed

Found by the model tester "connectors" (find 10), on 2b3457f.

## Symptom

The reader took all records from a host with a self-signed certificate for another name. An empty `REQUESTS_CA_BUNDLE` had the same effect.

## Cause

botocore 1.29 passes the empty string on as "do not verify".

## Fix

The reader sets the session's `ca_bundle` to the first nonempty setting, or else to the default authorities. That covers the token service too.

## Cost

None.

## Tests

`test_empty_ca_bundle_does_not_disable_verification` in `tests/integration/test_read_s3_settings.py`; on 1.2 the read succeeded. The original script passes.
