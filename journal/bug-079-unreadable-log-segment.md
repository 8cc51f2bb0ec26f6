# Bug 79: a partly stored log segment blocks all jobs, and submit hides a failure

State: continued

What release 2.0 left of it is [bug 676](bug-676-unreadable-segment-blocks-all-jobs.md) and [bug 677](bug-677-submit-waits-for-failed-job.md).

In detail: a coordinator that is killed while MinIO stalls on a lost host can leave an unreadable log segment, which blocks all jobs with `SlowDownRead`. Bring that host back, or start with an empty `--state`.

First recorded in [fault-costs.md](fault-costs.md) and [audit-of-environments.md](audit-of-environments.md), and listed as open by the model tester "known", on 2b3457f.

## Symptom

Jobs waited with `SlowDownRead` for a segment that was on half of the drives. Separately, `submit` kept waiting after its job had failed, until the log could be written.

## Cause

The segment may be committed, so `src/state_log/state_log.cc` can neither skip nor replace it. A client with several addresses (`src/client/coordinator_client.cc`) does not accept the result of a leader that cannot write its log, since that leader may have been replaced.

## Fix

### The hidden failure

There were two cases. A failure that was not durable yet showed as a running job, with any number of addresses. `blocked_reason` now names it once the log is late, and `submit` prints that. A durable failure on a leader that cannot write was dropped by a client with several addresses. Its warning and its final error now name the failure.

The command still does not exit with status 1 before the log is written: a successor that lacks the record continues the job, and may succeed.

### The unreadable segment

Reproduced with eight MinIO processes (release 2025-01-20) of two drives each. One was killed, a coordinator wrote three segments and was killed, and its last segment was removed from six drives. It was listed, each GET gave `SlowDownRead`, and the next coordinator named it and waited. Once the host was back, the object vanished, and that coordinator took over by itself. With all 16 drives online, MinIO answers 404 for such an object, and nothing blocks.

No client can decide this case:

| | History A | History B |
|---|---|---|
| The PUT of segment N | Reached 8 of 16 drives, and was never confirmed | Was confirmed, with a submission; then three of eight hosts failed |
| Listing, GET of N, PUT of a new key | Listed, `SlowDownRead`, succeeds | The same ([store-trust.md](store-trust.md)) |
| Right result | Continue after N − 1 | Wait, or a confirmed job is lost |

Not built: a lease can be recognized by its listed size, and rebuilt. But the store later deletes the object, which leaves a gap that release 1.2 rejects, and it refuses a compaction's deletion until then. Confirming each record only after a second segment would make the last one dispensable, at twice the latency and with a new format.

## Cost

None.

## Tests

`test_waiting_submit_reports_a_failure_while_the_log_is_unwritable` and `test_wait_names_the_failure_that_a_leader_cannot_confirm` fail on e733443. The expected failure `test_unreadable_last_segment_does_not_block_the_next_coordinator` models the store's replies with a proxy.
