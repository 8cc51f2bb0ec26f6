# Bug 154: an S3 outage of 20 s fails a Python read

State: fixed

Found by the model tester "connectors" (find 15), on 2b3457f.

## Symptom

The store answered 503 for 20 s. Python raised `OSError` after five attempts, and `rangesort read` succeeded.

## Cause

`create_s3_client` (`python/rangesort/s3_client.py`) keeps botocore's default retries.

## Fix

One loop repeats each request for 30 s after a server error, throttling, a connection error or a truncated body. It replaces the loop for bodies. An endpoint that has never replied to the process gets only botocore's retries. Raising botocore's attempt count was rejected: its delays are random and double without a limit, so a count gives no period.

The model tester "clients3" (find 1) showed that over HTTPS a connection that closes during the handshake was not retried, because botocore reports it like an invalid certificate. `test_connection_that_closes_during_the_tls_handshake_is_retried` failed on 6491d93.

## Cost

A lasting outage is reported after 30 s and two rounds of botocore's retries, whatever `AWS_MAX_ATTEMPTS` is.

## Tests

`test_python_retries_as_long_as_the_program` in `tests/integration/test_s3_clients.py` failed before. It fails five requests, so that it needs no clock. The original script, with an outage of 20 s, passes. `test_package_repeats_a_truncated_body` now shortens the period instead of the list of delays.
