# Bug 75: a worker is listed as drained while its disk holds records

State: fixed

Found by the model testers "history" (find H5), "design" and "core" (find 10), on 2b3457f.

## Symptom

A host froze just before `drain` and then died, or its disk was read-only. `workers` showed `drained` in both cases, with customer records on the disk.

## Cause

`Dispatcher::check_session` (`src/scheduler/dispatcher.cc`) sets `was_told_to_exit` when it queues the message, and the worker confirms nothing. `ScratchSpace::delete_all_files` (`src/worker/scratch_space.cc`) ignores failed listings and deletions.

## Fix

The worker answers `exit` with a `DrainResult` after the deletion, and waits for the coordinator to close the session. Only a result without an error makes it `drained`. A failed listing, `lstat` or `unlink` is an error, and so is a scratch directory that was unmounted or moved. The worker then exits with status 5, and is listed as `lost` with the path and the cause as its `problem`.

At first that status was 1. The model tester "operator3" found that `cluster`, and by reading the service file, then restarted the worker, which rejoined without its `problem` (find 2, on 6491d93). Neither restarts it after status 5. `test_cluster_does_not_restart_a_worker_whose_drain_has_failed` covers `cluster`.

The same tester found that a worker whose deletion ended during a restart of the coordinator was listed as `lost` (find 8). Unless its coordinator then confirms that it leads, a worker now tries for 20 s to send the result in one more session. `test_worker_that_deletes_its_runs_during_a_restart_of_the_coordinator_is_drained` failed before. The tester's script still fails: it starts no coordinator until the worker has exited, so none can learn of the deletion.

Rejected: keeping such a worker `draining` and retrying. A disk that has turned read-only does not recover, so a script that waits for the drain would never end.

## Cost

One new message in the protocol. If the session breaks during the deletion but its coordinator stays the leader, or no coordinator runs for 20 s, the worker is listed as `lost` although its disk is empty.

## Tests

`tests/faults/test_drain_confirmation.py`. On 2b3457f, the workers with a read-only or unmounted disk were `drained`. The crash needs a new fault point, so its test was seen to fail with only the old rule for the state restored. Both original scripts pass.

The model tester "operator5" (find 5) showed that a coordinator which was back before the deletion ended passed for the one that had received the result. The worker now compares the epoch. `test_worker_that_deletes_its_runs_during_a_restart_of_the_coordinator_is_drained` failed for that order before, and the original script passes. For its find 9, the upgrade's steps now restart `cluster`, whose old supervisor does not know exit status 5; that script lacks the step.
