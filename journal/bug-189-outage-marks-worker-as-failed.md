# Bug 189: a brief outage makes a healthy worker count as failed

State: fixed

Found by the model tester "core3" (find 5), on 6491d93. Release 1.2 has it too.

## Symptom

One host had a failed scratch disk, and the input was unavailable for 3 s. The job failed with `scratch_failed` while a healthy worker was mapping.

## Cause

A worker whose last three tasks had failed counted as having failed every task, and failures during an outage counted too. Only a finished task reset that count.

## Fix

`TaskSet::has_failed_on_all_workers` counts only the failures that are not `STORAGE_UNAVAILABLE`. Those have their own timeout.

## Cost

If the only worker with a healthy disk stays cut off from storage, the job fails after 15 minutes with `storage_unavailable`, instead of within seconds.

## Tests

`FailureTest.WorkerThatFailedOnlyDuringAnOutageStillGetsTheTasksOfAFailedDisk` got `scratch_failed` before. The original script passes.
