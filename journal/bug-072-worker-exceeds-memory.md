# Bug 72: a worker exceeds its memory limit

State: open

Known issue: A worker can exceed `--memory` plus 32 MiB with tens of thousands of ranges, with `zstd --long` streams, or if it holds most runs of a large cluster, so its container may be killed. Give the container more memory.

Found by the model tester "datapath" (finds 3, 4 and 10), on 2b3457f.

## Symptom

Workers of 16 MiB reached 62 MiB with 20,000 ranges and a long key, and 64 MiB in a rebalancing query. One of 256 MiB reached 319 MiB while it sampled streams.

## Cause

Three allocations are outside the arena. Each worker keeps several copies of all cuts (`src/worker/worker_service.cc`, `QueryEvaluator::create`). `read_sample` (`src/worker/storage_tasks.cc`) has its decoder's window on the heap. `create_parameters` (`src/scheduler/jobs/rebalance_stage.cc`) budgets samples for all workers together, although one holder may supply them all.

## Fix

Not attempted yet.

## Tests

Expected failures in `tests/known_bugs/test_known_processes.py`: `test_memory_limit_holds_with_many_ranges_and_a_long_key`, `test_memory_limit_holds_on_the_holder_of_every_run_during_rebalancing`, `test_memory_limit_holds_while_streams_with_a_large_window_are_sampled`. The last two are marked `large`. None covers the workers that were listed as lost with 1,000,000 ranges, which was seen once.
