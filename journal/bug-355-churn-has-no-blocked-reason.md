# Bug 355: a job that keeps losing workers has no `blocked_reason`

State: fixed

## Symptom

On 16 hosts whose workers lived an eighth of the fault-free time, release 1.3 had finished no range after 8 times that time. Its status gave no reason.

## Cause

A job counted as blocked only if no task made progress. Here the reruns always do.

## Fix

A job *advances* when it accepts a range, or its net progress exceeds its earlier maximum. That progress counts no map whose runs are lost. The job has a `blocked_reason` if it has advanced for under a tenth of a window that has at least 30 s and three departures, 5 s or more apart. A drain counts, since it recomputes runs too.

The first fix required 30 s without any advance, and counted the first result of each split as one. The model tester "tester" then saw no reason within 70 s, with a loss every 7 s. On real processes with 16 maps of 3 s and 9 s, it took 70 and 84 s, and the first then vanished again: random losses let a new split be mapped now and then, although as many runs were lost. Now those two cases have the reason 35 to 42 s after their last net progress, and keep it. Three cases that advance under the same losses never have it. Each case ran once, with random victims.

| Rejected rule | Fault |
|---|---|
| Only logged results advance | One long map of a stream looks blocked after three unrelated losses. |
| Only a new maximum advances | After a loss, a job accepts ranges below its maximum. |
| Three lost workers | The recovery from one lost rack is no churn. |
| The repeated bytes, against the progress | A job with cheap maps and long reduces looks blocked, by calculation. |

A new leader or execution starts a new window, so a job whose coordinator also restarts every 15 s gets no reason.

The fix reports the livelock, and [run storage](run-storage.md) ends it.

## Tests

`ChurnTest` in `src/scheduler/churn_test.cc` has the livelock in both phases and its end, and three jobs that are not blocked. `RareRangesBetweenLossesDoNotHideTheBlock` fails with the first fix.

In one run with real processes, one of two workers lost its disk every 6 s. The job stayed at 6 ranges, had the reason from the seventh loss on, and ended correctly once the losses stopped.
