# Bug 57: a store that ignores `If-None-Match` lets a delayed PUT replace a segment or a manifest

State: continued

What release 2.0 left of it is [bug 555](bug-555-replaced-log-entry-is-not-detected.md) and [bug 584](bug-584-delayed-put-replaces-manifest-or-segment.md).

Known from journal/store-trust.md, and reproduced by the model tester "known" (K3), on 2b3457f.

## Symptom

A fenced leader's delayed PUT replaced its successor's epoch segment. The next start ended with `corrupt state log`, and the successor's jobs were lost.

## Cause

The store applied a conditional PUT without its condition.

## Fix

A fenced leader can hit only one number, that of its successor's epoch segment. That segment has no records, so the segment after it determines all its fields. The replay rebuilds it, and uses the result only if it has the checksum that the next segment names.

The rest has no fix in a client. A delayed takeover can replace a segment with records, of which no other copy exists; a second copy would be written with the same broken operation, and without compare-and-set two coordinators can both be told that they lead. A replaced manifest is likewise gone after its job has ended. The first case stays a loud failure.

The model tester "window" (find 8) showed a second remaining case: a third coordinator takes over before the successor's first lease. The next segment then has the third one's random epoch id, and no copy of the successor's is left. It fails as loudly, and has no test of its own.

### What has no fix

| | History A | History B |
|---|---|---|
| Events | Leader L confirms a job in segment N, and dies. The delayed PUT of takeover T replaces N. | L dies before it receives a job. The PUT of T creates N. |
| The store afterwards | Segments to N − 1, and T's epoch at N | The same bytes |
| Right result | The job exists | No job exists |

Equally, a manifest that a delayed PUT replaced after its job had ended has the bytes that it would have if that PUT had come first, and no process is left to compare. If a segment follows N, the checksum shows the replacement, and the coordinator stops.

## Cost

One encoding of about 70 bytes for each replayed segment. No request, and no format change.

## Tests

`StateLogTest.EpochSegmentThatADelayedWriteReplacedIsRestored`, and `test_delayed_put_of_a_fenced_leader_loses_no_job`, whose restart ends with `corrupt state log` on 2b3457f. `known/delayed_put_replaces_log_segment.py` passes. `test_delayed_takeover_replaces_no_segment_of_the_leader` is the expected failure.

## The requirement

The two histories above remain, and a dataset's log has the same dependence. The runbook states that the store must
enforce `If-None-Match`. The probe of a bucket refuses a store that never does, also before a process first
appends to a dataset's log (`test_dataset_store_conditions.py`), and the takeover tests run on one that
does. `test_replaced_segment_with_records_stops_the_coordinator` keeps the remaining case loud.

## Independent review

By a model that did not write the above. It considered unique segment names, which keep both writes but cannot decide which leader won, and object versions, which show the replacement only on a bucket that the operator has versioned. The probe cannot provoke the fault, which needs a lost quorum. It ran the test of the loud case. Verdict: the requirement stands. No test shows a replaced entry of a dataset's log, only the refusal.
