# Bug 140: --http listens beyond loopback without an explicit secret file

State: fixed

Found by the model tester "operations" (find 20), on 2b3457f.

## Symptom

The coordinator listened on all interfaces with the default secret, whereas `--listen 0.0.0.0:PORT` is refused.

## Cause

`run_coordinator` (`src/coordinator/coordinator.cc`) starts the HTTP server without `ClusterSecret::check_address`. That server does not use the secret, so the sentence in `docs/deployment.md` may be what is wrong.

## Fix

`--http` gets the check of `--listen`. Changing the sentence instead would have weakened a promise, and the check makes an exposed port a deliberate step.

## Cost

A coordinator with `--http` beyond loopback and the default secret is refused; the changelog has the step.

## Tests

`test_http_address_beyond_loopback_needs_an_explicit_secret_file` in `test_local_users.py`, in a private network namespace. The case without a secret file fails on 2b3457f.
