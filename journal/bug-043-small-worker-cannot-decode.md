# Bug 43: a small worker makes a re-sent file "changed", and fails `verify`

State: fixed

Found by the model tester "history" (find H7), on 2b3457f. The model testers "operations" (find 7) and "connectors" (find 8) showed the failure of `verify --coordinator`.

## Symptom

The window of a zstd file fitted only the largest worker. Sent again with equal bytes after the seal, the file was published in `changed_files`. `verify --coordinator` failed a correct output, with the advice to raise `--memory` on one worker, which was already met.

## Cause

`TaskSet` made `ARENA_TOO_SMALL` final at once. Only `MapStage` moved its task to a larger worker. `VersionComparison` took every final failure for a change.

## Fix

`TaskSet` keeps the required arena of each task, for all task kinds, and `MapStage` has lost its own table. Smaller workers do not get the task while a large enough one is connected and not draining, or a worker has left within the last 30 s. Otherwise the next attempt is the final failure, so no owner needs a timeout of its own. Maps still wait for the job's shortage timeout.

A comparison that no worker can decode fails the job with `plan_impossible`, which names the file and the memory. The repeated command continues it. Calling the file changed was rejected, because a manifest cannot be corrected.

## Cost

One failed attempt for each such task that first goes to a small worker. A re-sent file of equal size that no worker can decode now stops the commit, even if its content differs. No change of format or protocol.

## Tests

`tests/integration/test_mixed_worker_memory.py`. Before the fix, two tests published the file as changed, and `verify` exited 1 in the third. The fourth checks that a verification without a large worker still ends with the advice. The three original scripts pass.
