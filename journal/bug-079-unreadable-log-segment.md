# Bug 79: a partly stored log segment blocks all jobs, and submit hides a failure

State: open

Known issue: A coordinator that is killed while MinIO stalls can leave an unreadable log segment, which blocks all jobs; while the log is unwritable, a `submit` with several coordinator addresses does not report its job's failure. Restore the store, or start with an empty `--state`.

First recorded in [fault-costs.md](fault-costs.md) and [audit-of-environments.md](audit-of-environments.md), and listed as open by the model tester "known", on 2b3457f.

## Symptom

Jobs waited with `SlowDownRead` for a segment that was on half of the drives. Separately, `submit` kept waiting after its job had failed, until the log could be written.

## Cause

The segment may be committed, so `src/state_log/state_log.cc` can neither skip nor replace it. A client with several addresses (`src/client/coordinator_client.cc`) does not accept the result of a leader that cannot write its log, since that leader may have been replaced.

## Fix

Not attempted yet. Earlier, conditional PUTs got a timeout of 60 s, which makes the first case rarer. Overwriting the segment was rejected as unsafe.

## Tests

Expected failure in `tests/known_bugs/test_known_coordinator.py`: `test_waiting_submit_reports_a_failure_while_the_log_is_unwritable`. It covers `submit`. The unreadable segment needs a distributed MinIO, and has no test.
