# Bug 154: an S3 outage of 20 s fails a Python read

State: open

Known issue: The Python reader gives up on an unavailable S3 store within 15 s, whereas the program retries for 30 s. Repeat the read, or raise botocore's `AWS_MAX_ATTEMPTS`.

Found by the model tester "connectors" (find 15), on 2b3457f.

## Symptom

The store answered 503 for 20 s. Python raised `OSError` after five attempts, and `rangesort read` succeeded.

## Cause

`create_s3_client` (`python/rangesort/s3_client.py`) keeps botocore's default retries.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_s3_clients.py`: `test_python_retries_as_long_as_the_program`. It fails five requests, so that it needs no clock. It does not check the full 30 s.
