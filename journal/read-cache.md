# The cache below the sweep

## Problem

1.1 loaded uncached runs into the page cache, 2 MiB at a time. With each worker in a container of
its `--memory` plus 32 to 64 MiB, it read the runs 2 to 25 times, where 1.0 read them once. Its tuner
halved the read size only above 8 bytes read for each byte served, and only after 512 reads. The
mapping of each run also kept its page tables until the end of the job, and `mincore` is outside
systemd's `@system-service`.

## Designs

| | Store | Size | Commit |
|---|---|---|---|
| 1.1 | Page cache, by huge-page faults | Unknown to the tuner | `91d73b9` |
| Plain page cache | `preadv`, `RWF_NOWAIT` and `POSIX_FADV_DONTNEED` | Estimated from `/proc` and the cgroup | `7776964` |
| **Own cache** | Pages of 16 KiB, read with `O_DIRECT` | Known | `09256ce` |

The last two share their policy. The read size is a share of the cache for each run, served bytes
are evicted first, and a byte is read ahead at most once. A pass joins the ranges of waiting requests.

## Containers

`bench/containers.py`: uniform records, and a disk of 200 MiB/s for each worker. Three alternating
runs on an otherwise idle 32-core machine; one run of 1.1. Every output was verified.

| Case | Design | Wall s | Read / stored | Mean read, KiB |
|---|---|---|---|---|
| 4 workers of 64 + 32 MiB, 2 GB | 1.0 | 3.7, 3.8, 3.8 | 1.00 | 212 |
| | 1.1 | 24.0 | 6.08 | 614 |
| | Plain page cache | 4.0, 3.9, 4.2 | 1.05 to 1.06 | 530 |
| | Own cache | 3.9, 3.8, 4.1 | 1.01 to 1.02 | 300 |
| 2 workers of 256 + 64 MiB, 5 GB | 1.0 | 15.0, 15.1, 14.5 | 1.00 | 470 |
| | 1.1 | 35.8 | 2.32 | 1,884 |
| | Plain page cache | 14.5, 14.8, 14.8 | 1.00 | 850 |
| | Own cache | 15.0, 14.7, 15.1 | 1.01 | 1,025 |
| 4 workers of 32 + 32 MiB, 59 runs each | 1.0 | 6.2, 5.8, 6.8 | 1.00 to 1.02 | 34 |
| | 1.1 | 22.9 | 6.01 | 229 |
| | Plain page cache | 5.3, 6.6, 5.3 | 1.13 to 1.19 | 120 |
| | Own cache | 4.9, 5.2, 4.6 | 1.02 to 1.03 | 100 |

Both designs solve this, so the hard disk decided.

## 500 reducers and 75 reads a second

`bench/sweep.py --page-cache 64 --reads 75`, as in [batches-and-sweep.md](batches-and-sweep.md).
Single runs on a loaded machine; the reducers' sleeps and the limit on reads set the time.

| Design | Scan events: s | Reads | Read / stored | Two batches a range: s | Reads | Read / stored |
|---|---|---|---|---|---|---|
| 1.1, with 64 MiB | 39.1 | 239 | 1.38 | 40.3 | 2,371 | 4.4 |
| Plain page cache, 64 MiB | 40.2 | 966 | 1.10 | 84.8 | 5,533 | 2.3 |
| The same, estimated as 1 GiB | Stopped | | | Stopped | | |
| **Own cache, 26 MiB** | 40.1 | 461 | 1.32 | 41.8 | 2,629 | 2.5 |

The stopped runs had taken 120 s, with their set-up. Without huge pages, a load of 1.2 MB became 2.7
device reads. Each test of an evicted page with `RWF_NOWAIT` started one more. The own cache makes
one read for each load, of 0.9 MiB on average, and it depends on no estimate.

## Steps

Single runs on a loaded machine. Read / stored is for the first container case, in the page cache.

| Step | Result |
|---|---|
| Only the read size from the cache size and the run count | 5.8 became 1.9 |
| A request loads 1 MiB at a time, not 8 | 1.5 |
| Served bytes are evicted, with loads of 8 and of 1 MiB | 1.07 and 1.03 |

The guess was that the read size was the whole fault. But the kernel kept the served pages, which had
been used twice, and evicted those that waited for their reducer.

- **Joined reads of at most 1.5 times the requested bytes** were tried in the page cache. Two batches
  a range did not finish in 150 s. Half of every large read belongs to the ranges' other batch, so
  the limit allows only one read for each slice. Joins therefore have no such limit, and that shape
  reads each byte 2.5 times. Ranges of one batch should avoid it; that is not measured.
- **Reading only the absent pages** kept reads small once a few exact reads had left holes. A load now
  covers everything from its first to its last absent page.
- **Full read-ahead at a new position** read 30 interleaved ranges 2.06 times. It now grows from
  nothing with the length of the interval that a slice continues, and they stay below 1.5.
- **Cuts inside blocks** were located on the serving thread, each with a large read: 2.5 to 2.9 times
  the runs for 200 ranges. The key index now bounds those blocks, and the sweep loads them with the
  slice.

## Memory

A first version took an eighth of `--memory` from the arena, which made 17% more runs for every job.
Its 4 MiB in the third case read each byte 1.5 times. Maps leave nothing to borrow, since reducers take
the same slots and their output buffers too.

The cache instead takes the memory that is reserved for idle connections, less those that are open,
and 8 MiB of the 32 above `--memory`. A worker of 256 MiB has 36 MiB in a small cluster, and 26 MiB
with 750 connections. A job whose runs stay in the page cache never allocates it.

## Limits

- A file system without `RWF_NOWAIT`, such as overlayfs, counts as cached. Each slice is then one read.
- So is each slice of the runs beyond an eighth of the open-file limit.
- A host's free page cache no longer enlarges the reads of runs that did not fit in it.
- The estimate of the page cache remains. It decides whether a map writes with `O_DIRECT`.
- Index pages are read on the serving thread.
