# Bug 194: the nightly command ignores `--timeout` while it verifies

State: open

Known issue: While no worker is usable, `verify --coordinator` and the nightly command's verification wait without a limit, whatever `--timeout`. Start a worker, and they continue.

Found by the model tester "clients3" (find 12), on 6491d93. Release 1.2 has it too.

## Symptom

The repeat of a finished night still waited after 40 s, with `--timeout 3s` and one attempt. An unsorted night exits with 3.

## Cause

`verify` has no `--timeout` (`src/cli/batch_commands.cc`), so `verify_outputs` in `deploy/nightly.sh` passes none.

## Fix

None was built. Limiting each `verify` by `--timeout` was rejected: a job continues between two attempts, but a verification starts again, so one that is longer than the timeout would never finish. The limit must count only the time without progress.

## Tests

`test_timeout_ends_a_verification_without_workers` in `tests/known_bugs/test_known_nightly.py` is the expected failure.
