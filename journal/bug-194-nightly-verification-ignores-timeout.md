# Bug 194: the nightly command ignores `--timeout` while it verifies

State: fixed

Found by the model tester "clients3" (find 12), on 6491d93. Release 1.2 has it too.

## Symptom

The repeat of a finished night still waited after 40 s, with `--timeout 3s` and one attempt. An unsorted night exits with 3.

## Cause

`verify` has no `--timeout` (`src/cli/batch_commands.cc`), so `verify_outputs` in `deploy/nightly.sh` passes none.

## Fix

`verify` has `--timeout`, which the script passes. Once the tasks have made no progress for that long, the client asks for the workers, and exits with status 3 if none is alive. The script retries that like any unknown outcome.

Limiting each `verify` by `--timeout` was rejected: a job continues between two attempts, but a verification starts again, so one that is longer than the timeout would never finish. So was counting all time without progress, since a verification shares the workers with a running job, and may wait for its tasks.

## Cost

One request for the worker list for each timeout without progress.

## Tests

`test_timeout_ends_only_a_verification_without_workers` in `tests/integration/test_nightly_status.py` did not end before the fix.
