# Bug 140: --http listens beyond loopback without an explicit secret file

State: open

Known issue: `--http 0.0.0.0:PORT` starts without the explicit secret file that the manual requires beyond loopback; its token still applies. Bind `--http` to loopback unless other hosts should reach it.

Found by the model tester "operations" (find 20), on 2b3457f.

## Symptom

The coordinator listened on all interfaces with the default secret, whereas `--listen 0.0.0.0:PORT` is refused.

## Cause

`run_coordinator` (`src/coordinator/coordinator.cc`) starts the HTTP server without `ClusterSecret::check_address`. That server does not use the secret, so the sentence in `docs/deployment.md` may be what is wrong.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_operations.py`: `test_http_address_beyond_loopback_needs_an_explicit_secret_file`. It runs in a private network namespace, and takes the manual's sentence as the rule.
