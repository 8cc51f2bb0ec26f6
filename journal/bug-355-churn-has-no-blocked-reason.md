# Bug 355: a job that keeps losing workers has no `blocked_reason`

State: fixed

## Symptom

On 16 hosts whose workers lived an eighth of the fault-free time, release 1.3 had finished no range after 8 times that time. Its status gave no reason.

## Cause

A job counted as blocked only if no task made progress. Here the reruns always do.

## Fix

A job *advances* when it logs a new map result or range, or its progress exceeds its earlier maximum. It has a `blocked_reason` if it has not advanced for 30 s, and workers have left three times since, at least 5 s apart. A drain counts, since it recomputes runs too.

| Rejected rule | Fault |
|---|---|
| Only logged results advance | One long map of a stream looks blocked after three unrelated losses. |
| Only a new maximum advances | After a loss, a job accepts ranges below its maximum. |
| Three lost workers | The recovery from one lost rack is no churn. |

The fix reports the livelock, and [run storage](run-storage.md) ends it.

## Tests

`ChurnTest` in `src/scheduler/churn_test.cc` has the livelock and its end, and two jobs that are not blocked.

In one run with real processes, one of two workers lost its disk every 6 s. The job stayed at 6 ranges, had the reason from the seventh loss on, and ended correctly once the losses stopped.
