# Bug 22: a waiting `submit` exits 0 for another command's input

State: fixed

Found by the model tester "coordinator" (find 13), on 2b3457f.

## Symptom

A `submit` missed its job's failure. Another command continued the job with other input, and the
first one exited 0.

## Cause

A continued job keeps its id for any input, and the client watched only the id.

## Fix

The job's record and status have a tag that changes with its input URLs, input options, compression
or `--allow-empty`. A waiting command exits 1 once the tag changes, since its own job has failed, or
if the job succeeds with another count than its `--expect-records`. `--prepare` is
exempt, since it is meant to be continued. The same command from elsewhere leaves the tag as it is.

Rejected: submitting again to compare. That accepts an output that omits files under another
command's `--max-bad-files`.

The tag is logged with the request. At first the replay computed it, so it changed when a log of
release 1.2 was opened, and a waiting command failed (model tester "identity", find 8). Only that
tester's script covers this, since it needs both releases.

A discarded plan is logged as a change of the request, and at first that reset the tag, so the waiting
command failed (model tester "core2", find 11). `DrainOfTheLargeWorkerStartsTheTimeoutForANewPlan`
failed on the tag before that was fixed.

## Cost

An optional field in the state and in the protocol.

## Tests

`test_waiting_submit_succeeds_only_for_its_own_request`: exit 0 for each other request before the fix. The
original script passes.
