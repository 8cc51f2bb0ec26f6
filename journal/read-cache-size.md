# Small scratch reads at 1,000 workers

## Problem

On 128 VMs the mean scratch read was 90 to 150 KiB, where 1.1 had 1.1 to 1.7 MiB. Those VMs evict idle
page cache, and the hosts that lost their runs read each byte 3 to 6 times and delayed every reducer.
We took the figure for one of runs only, which was wrong: see [read-cache-probes.md](read-cache-probes.md).

`sweep_benchmark` had missed this, because two of its constants were wrong.

- A holder with 1,250 connections has a read cache of 18 MiB, not 26. With 14 runs, the largest
  read ahead is then 0.86 MiB.
- A reducer's requests are spread over 3 s, not 0.3. A holder therefore sees ranges out of order over
  a tenth of each run or more, and over a quarter in the first wave: 30 to 80 MB.

Read-ahead was evicted before its reducers came, and each of them then cost a read of one slice. A
capped disk hides part of this, because waiting requests are joined.

## Options

`bench/sweep.py --page-cache 64 [--reads 75] sweep_benchmark 2000 1 115 6 3 CACHE_MIB`: 322 MB in 14
runs. Single runs on a loaded machine; sleeps and the limit on reads set the time.

| Cache | Reads a second | Seconds | Reads | Mean read, KiB | Read / stored |
|---|---|---|---|---|---|
| 18 MiB | Unlimited | 36.4 | 16,247 | 84 | 4.3 |
| 18 MiB | 75 | 42.1 | 2,099 | 523 | 3.5 |
| 90 MiB | Unlimited | 35.9 | 536 | 606 | 1.03 |
| **236 MiB** | Unlimited | 35.9 | 196 | 1,617 | 1.01 |
| **236 MiB** | 75 | 36.0 | 196 | 1,617 | 1.01 |
| 236 MiB; incompressible, two batches a range (`1000 2 375 4 0.3`) | 75 | 33.7 | 1,957 | 1,502 | 2.9 |

No rule for the read size can give 1 MiB from 18 MiB, so the fix is memory. It has three parts.

- **Holders do not reduce**, if their host has enough other workers. Maps and reduces both took a
  host's first workers; reduces now take the last. The price is that two more arenas are touched.
- **An idle arena is lent to the read cache**, up to 256 MiB. The next task takes it back. The cache
  has its own mapping and the arena discards as many pages, so a task never waits for a read.
- **With spare capacity, every first read is an aligned 2 MiB.** Without this rule, the test of 119
  shuffled ranges in a cache of 64 MiB makes 145 reads of 18 MB; with it, at most 17.

Two smaller changes were measured only together. Indexes are read ahead like slices, and a slice
releases its head block, without which a page between two moved cuts never counted as served. For 144
runs of 1.1 MB on a worker of 128 MiB, the reduce phase made 14,500 reads instead of 21,200, and read
each byte 1.5 times instead of 1.85.

| Rejected | Why |
|---|---|
| Read ahead at every new position, by the cache's share for one more reader | 30 distant ranges in a small cache were read 2.0 times. Their first reads merge into one interval, which then looks like one sequential reader. |
| The same, by a third of the unused capacity for each run | The same 2.0. In 26 MiB it also made 848 reads instead of 576. |
| Load an evicted run back into the page cache, if the host has free memory | Not built. A cap that the estimate cannot see would cost one more pass, in reads below 1 MiB. |

The container cases of [read-cache.md](read-cache.md) did not change: 0.98 to 1.00 times the stored
bytes, and wall times within 7% in single runs.

## Limits

- A holder that also reduces keeps the small cache: 36 MiB for a worker of 256 MiB. That is every
  worker below 64 workers, or with fewer than three workers for each CPU.
- Ranges of two batches read incompressible runs two to three times. The seal now divides them:
  [read-cache-probes.md](read-cache-probes.md).
- Exact rebalancing of 2,000 ranges of 4 MB read uncached runs four times, before and after.

## Serving and memory

As of release 2.0; from `docs/architecture.md`.

A holder answers at once if the slices are cached. Other requests wait in the *sweep*, which takes them in key order. That is file order in every run, so one read of up to 2 MiB serves many reducers. A run that the page cache lacks is read with `O_DIRECT` into the worker's own read cache, which borrows up to 256 MiB of an idle arena.

- I7: Peak RSS is at most `--memory` plus 32 MiB. Of the data buffers, only 8 MiB of read cache, 6 MiB of cuts and at most 4 MiB of index cache are outside `--memory`.
