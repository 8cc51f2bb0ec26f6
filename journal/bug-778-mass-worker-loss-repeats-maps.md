# Bug 778: mass worker loss repeats maps

State: open

Class: broken promise

Cause: Health rules for workers

Known issue: If half of 1,000 workers with `--run-storage` are lost after their runs were uploaded, the others read those runs from the store in small pieces, healthy workers are avoided, and the job takes three times as long.

Found in release 2.0 by the model tester "cluster".

## Symptom

When 48% of 1,000 workers with `--run-storage` were lost in six steps, the job took 171 s against 57, and `submit` returned 49 s after that. 314 of 500 GB were mapped again, 377 healthy workers were avoided, and the uploads of runs stalled the state log.

## Causes that are fixed

That run's events were not kept, so the first three causes come from the code, and the others from a repetition in which no upload started.

1. The cleanup sent one DELETE for each part of a run, 16 at a time.
2. A holder that reads run storage was compared with holders that read a disk. It was found slow, and its runs went to another worker with an empty cache.
3. One late heartbeat moved a holder's uploaded runs to the store for good.
4. Each task that hung on the store, and lost to its backup, made its worker slow.
5. Each step idled the cluster for 6 s before the first rerun, and for 2 s more while the slowest hosts finished their equal shares.

The 314 GB are no waste: six losses of 10 among 125, 115, ... 75 hosts take 62% of the runs.

## Fix

See [the cost of lost workers](lost-workers.md). Lost runs without an object are still mapped again. The uploads are not paced; the stall of the log was not reproduced.

## What remains

A run on VMs with these fixes, in which the uploads started, took 192 s against 58. Only 106 GB were mapped again, and the cleanup took 15 s. But the reduces took 122 s, 72% of all task time was fetching, and 230 workers were avoided.

By the code, a worker that reduces has a read cache of about 8 MiB. With several attached runs it has no spare capacity, so `CachedFile::read_ahead` reads 64 KiB at a time, for each of which MinIO reads 1 MiB. Larger reads alone would evict each other: the running reducers need about 3 MB of each run. The likely fix is to copy an attached run to scratch if it fits. That was not tried, for lack of time. Which rule avoided the 230 workers was not traced.

## Cost

A job with run storage counts 1.15 s of silence as a loss at some rates that start no upload. A slow worker is not avoided if tasks are late on most other hosts too.

## Tests

- `test_holder_of_many_stored_runs_reads_whole_blocks`, an expected failure
- The simulator's scenario `mass-loss`
- `test_cleanup_deletes_many_objects_with_each_request` and `test_rerun_starts_with_two_concurrent_reads_of_its_input`
- `HoldersThatReadRunStorageAreComparedOnlyWithEachOther`, `HolderServesItsStoredRunsAgainAfterALateHeartbeat`, `AttemptsThatAreLateOnManyHostsCountAgainstNoWorker`, `ShortSilenceIsALossAtARateThatTakesHalfOfAllWorkersButNeedsNoUploads` and `FasterHostsTakeMoreOfManyReruns`
