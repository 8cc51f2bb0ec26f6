# Bug 190: a verification waits for a running job's whole phase

State: fixed

Found by the model tester "clients3" (find 3), on 6491d93. Release 1.2 has it too.

## Symptom

An urgent night was published at once, but its `verify --coordinator` got no worker until the job that it had suspended had started all its ranges. No message said why.

## Cause

`Dispatcher::dispatch_work` gave every free slot to the job before the batches.

## Fix

A batch takes free slots first until it has an equal share of the running attempts. Always preferring batches was rejected, since a month's verification would then stop tonight's job.

## Cost

A job runs at about half its speed beside a verification or a `generate --coordinator`.

## Tests

`test_verification_does_not_wait_for_the_queued_tasks_of_a_job` timed out before. The original script passes.
