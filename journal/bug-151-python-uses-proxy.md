# Bug 151: the Python reader uses `http_proxy`

State: fixed

Found by the model tester "connectors" (find 11), on 2b3457f.

## Symptom

Signed requests and records for a loopback endpoint passed through the proxy in clear.

## Cause

botocore reads the proxy variables unless its configuration has `proxies`.

## Fix

The session's default configuration has no proxies, for the store and the token service.

## Cost

A Python reader that reached its store only through a proxy now needs a direct route, as the program does.

## Tests

`test_proxy_variable_is_ignored` in `tests/integration/test_read_s3_settings.py`; on 1.2 the requests went to the proxy. The original script passes.
