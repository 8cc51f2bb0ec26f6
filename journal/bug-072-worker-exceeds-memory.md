# Bug 72: a worker exceeds its memory limit

State: fixed

Found by the model tester "datapath" (finds 3, 4 and 10), on 2b3457f.

## Symptom

Workers of 16 MiB reached 62 MiB with 20,000 ranges and a long key, and 64 MiB in a rebalancing query. One of 256 MiB reached 319 MiB while it sampled streams.

## Cause

Three allocations are outside the arena. Each worker keeps several copies of all cuts (`src/worker/worker_service.cc`, `QueryEvaluator::create`). `read_sample` (`src/worker/storage_tasks.cc`) has its decoder's window on the heap. `create_parameters` (`src/scheduler/jobs/rebalance_stage.cc`) budgets samples for all workers together, although one holder may supply them all.

## Fix

- **Cuts.** `partition/cut_memory.h` limits the cuts that a worker holds to 6 MiB plus a 64th of a slot; the worker takes what exceeds 2 MiB from its read cache. Hints beyond that are thinned evenly, which any hints allow, and a larger count query is divided into rounds. With a key of 256 bytes and workers of 16 MiB, the peak was 55 MiB for 20,000 ranges and 107 MiB for 100,000. It is now 41 MiB for 20,000. A first limit of 8 MiB gave 44 and 45 MiB for the two, too near the allowed 48.
- **Samples of a query.** The budget of a round follows the holder with the most runs, not the number of connected workers.
- **Window.** A sample of zstd input uses a quarter of its slot and discards the other pages, so the window on the heap replaces them. Putting the window in the arena was rejected: the sample could wait for the memory of maps that wait for its cuts.

Refusing many ranges was rejected, since more `--memory` would not have helped: it all goes to the arena. Reserving the cuts' memory in the arena was rejected, since a task with a large window may need two thirds of it.

The model tester "limits2" found two more cases (finds 2 and 5, on 63691c1). With uncached runs and a key of 256 bytes, the peak was 46 to 54 MiB from 10,000 ranges on. Neither `malloc_trim` after each query (47 to 50 MiB) nor a limit of 3 MiB for cuts (45 to 52 MiB) helped; both were undone. The test with cached runs also failed once on a loaded machine, at 49.8 MiB. Part of the excess was fragmentation: a fixed `M_MMAP_THRESHOLD` alone gave 44 to 50 MiB. Once a job has over 2 MiB of cuts, a worker now sets that to 128 KiB, and shrinks its read cache by the excess, to as little as 4 MiB. The peak is 44 to 46 MiB up to 50,000 ranges, and at most 47.6 MiB in three runs with 200,000. With cached runs it fell from 40 to 46 MiB to 38 to 40 MiB, in 40 runs. `test_memory_limit_holds_with_many_ranges_and_uncached_runs`, marked `large`, failed before.

With 60,000 paths of 3.9 KB, a worker reached 90 MiB, because a sample task had one extent, with its URL, for each of thousands of small files. A sample task now has about 1 MiB of URLs, which alone gave 44 MiB, and a split 256 KiB. `test_memory_limit_holds_with_many_long_paths` covers this, marked `large`.

The model tester "core5" measured 53 MiB with presorted input, uncached runs and 100,000 ranges (find 5, on 46b7c4b; 1.2 needs 149 MiB). By reading, the allowance for cuts omits the samples and the answer of a query, and the read cache is already at its minimum. Smaller queries would take more rounds in every skewed job; that was not attempted.

Before release 2.0, that case had grown to 56 to 57 MiB, of which 16.6 were the pages of the program and its libraries. Meanwhile the arena of 14.4 MiB was idle, but resident or lent to the read cache. Once a query's cuts and samples count for over 2 MiB, a worker with an arena of up to 128 MiB now leases 14 MiB of it for that query, and discards those pages. The peak is 43 to 44 MiB in three runs. The case is now in `test_memory_limit_holds_with_many_ranges_and_uncached_runs`. A query does not wait for that lease, so one that runs beside a map can still exceed the limit; that was not measured.

`test_memory_limit_holds_on_the_holder_of_every_run_during_rebalancing` had begun to fail too, with 48.2 and 49.0 MiB. A first form of the lease, for jobs with many cuts, missed its samples. With those, the peak moved to the reduce phase, at 48.0 MiB: the index cache of a small worker exceeds its share of `--memory` by up to 3.2 MiB. That excess is now taken from the read cache, which gives 44 to 47 MiB in five runs. A worker of under 80 MiB with hundreds of megabytes of runs thus has 4 or 6 MiB of read cache instead of 8; its effect on a hard disk was not timed.

## Cost

Rounds of rebalancing in the job with 20,000 ranges: 24 before, 32 after. Jobs within the limit, about 15,000 cuts for small workers and a key of 28 bytes, and 55,000 for slots of 1 GiB, keep their hints. A zstd sample makes its worker fault its slot in again, once for each job. After a job with over 2 MiB of cuts, a worker maps each allocation of 128 KiB or more anew until it restarts; this was not timed. A job that 1.2 has already sampled keeps its hints.

## Tests

`tests/faults/test_worker_memory.py`. Three tests were expected failures, and the small form for the window peaks 11 MiB higher on 2b3457f. `FinishesWithFewCutsPerRound` checks the balance of eleven distributions with 7 cuts in each query. The three original scripts pass. The lost workers with 1,000,000 ranges, seen once, were not examined.
