# Bug 176: a hung mount at the seal gives no `blocked_reason`, and `cancel` hangs

State: fixed

Found by the model tester "core2" (find 6), on e733443.

## Symptom

The coordinator's input mount hung before the maps ended. The job stayed in `rebalance` without a reason, and `cancel` did not return.

## Cause

Only an operation that had returned an error counted as a wait for storage. A job has one operation in flight, so the cleanup waited for the listing, and `cancel` for the cleanup.

## Fix

`Context::get_storage_error` also reports any operation that has not ended after 30 s. The job then has a `blocked_reason` and can be suspended, and no reply waits for its cleanup.

The seal's listing has no timeout, since a slow one would then never let its job finish. After 15 minutes its job ranks below all others until the listing ends, so it cannot hold the queue. The model tester "paths3" saw such a job fail as soon as it was resumed, since its next operation had a timeout for that listing. Only a cleanup has that now; `SlowListingOutlastsTheJobsThatItLetRun` failed before.

## Cost

A listing that is merely slow shows as blocked after 30 s, and a cleanup that takes longer continues after the reply.

## Tests

`OutputCommitTest.HungCheckDoesNotDelayAJobWithAHigherPriority` depends on the same report. `InputSealTest.HungListingLetsQueuedJobsRunUntilItEnds` found the job still running without the rank. The original script passes.
