# Bug 151: the Python reader uses `http_proxy`

State: fixed

Found by the model tester "connectors" (find 11), on 2b3457f.

## Symptom

Signed requests and records for a loopback endpoint passed through the proxy in clear.

## Cause

botocore reads the proxy variables unless its configuration has `proxies`.

## Fix

The session's default configuration has no proxies, for the store and the token service.

The model tester "readers" (find 9) showed that botocore's fetcher of an instance role reads the proxy variables itself. It has no setting for that, so the reader replaces its HTTP session, a private attribute.

Its find 10 was a regression: the reader gave botocore a copy of the environment, and missed renewed credentials. It now gives a view.

## Cost

A Python reader that reached its store only through a proxy now needs a direct route, as the program does.

## Tests

`test_proxy_variable_is_ignored` in `tests/integration/test_read_s3_settings.py`; on 1.2 the requests went to the proxy. The original script passes.

`test_instance_role_is_not_fetched_through_a_proxy` and `test_renewed_variables_are_used` failed before those changes. Their scripts pass.
