# Bug 120: the fix for excess reruns after a host loss is not shown on real processes

State: open

Known issue: In the run of 40 TB on 250 VMs, one lost host with about 64 maps caused 657 reruns, and the changed rules have not run at that scale. The output is unaffected; allow time for such reruns in a deadline.

First recorded in [failure-policy.md](failure-policy.md), and listed as open by the model tester "known", on 2b3457f.

## Symptom

One lost host cost about ten times its own maps.

## Cause

It is inferred, because the run's events were not kept. The rules concerned are in `src/scheduler/failure_policy.h`.

## Fix

Not attempted yet. Three of those rules were changed before release 1.2, but have not run on VMs.

## Tests

There is no expected failure. What is missing is a demonstration at scale, not a behaviour that a test can show to be wrong.
