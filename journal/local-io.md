# Local I/O and the page cache

## Problem

The baseline read input and scratch through the page cache and wrote output with `O_DIRECT`. Its
profile on 4 cores with data in tmpfs was 60% kernel. With the page cache capped, that way of
reading scratch loaded it four to five times over.

## Method

Commit `d455524` has each alternative behind an environment variable, and the driver
`bench/experiment.py`. Figures are three alternating runs on uniform records, on an otherwise idle
32-core virtual machine whose disk is shared with other tenants. The disk was slower throughout the
third round. Wall times here include 0.3 s of waiting for workers to join.

## Capped cache: 10 GB, 32 workers of 256 MiB, 10 GiB cgroup, direct input

| Scratch | Map s | Reduce s | Bytes read / input |
|---|---|---|---|
| Buffered, with read-ahead | 8.3, 15.5, 14.4 | 38.1, 43.9, 38.3 | 5.1, 6.0, 5.0 |
| Direct writes, no read-ahead | 4.6, 5.5, 6.1 | 25.7, 22.3, 9.8 | 2.3, 2.2, 2.0 |

The write mode acts on the map and read-ahead on the reduce, so each column shows one change.

- The disk reads 8 MiB ahead and a slice has 0.6 MB. The rest was evicted before its reducers came.
  Holders now disable read-ahead and prefetch exactly the slice, because `sendfile` alone reads
  64 KiB at a time. The prefetch was not measured by itself.
- Direct scratch doubles the disk traffic of a job whose runs fit in the cache, so neither mode can
  be the default. A worker writes buffered until its runs fill half of its share of the cache
  (`worker/cache_share.h`), and directly after that. Dividing the cache by anonymous memory needs no
  knowledge of other workers. Switching when an earlier run is found evicted was rejected unbuilt:
  in a job of two waves it reacts after half of the data.
- Serving slices with `O_DIRECT` through the 128 KiB send buffer did not help: the reduce of 2 GB
  took 2.1, 2.8 and 3.1 s against 2.2, 2.0 and 2.3 s, beside other load. It was not committed. It
  would need larger buffers and several reads in flight, and is the next thing to try.

## Disk-bound: 10 GB, 32 workers, cold cache

| Variant | Map s | Reduce s | Wall s | Kept |
|---|---|---|---|---|
| Buffered input | 3.11, 3.10, 3.57 | 2.65, 3.00, 3.67 | 6.05, 6.58, 7.68 | |
| Direct input | 2.81, 3.08, 4.14 | 2.46, 2.80, 3.29 | 5.54, 6.34, 8.03 | Yes |
| and buffered output with early write-back | 2.62, 2.76, 3.90 | 3.73, 3.53, 16.99 | 6.84, 6.72, 21.60 | No |
| and one reader and one writer per worker | 2.68, 2.86, 3.41 | 2.50, 3.08, 3.39 | 5.61, 6.37, 7.26 | No |
| and tasks of 40% of the size (`--memory 96M`) | 2.77, 2.85, 3.45 | 2.68, 3.30, 3.39 | 6.22, 6.95, 7.61 | No |

- Direct input gains no more than the noise here. It is kept because input would otherwise evict
  the runs. One `RWF_NOWAIT` read shows whether a range is cached already. Records are not aligned
  to blocks, so the read goes to the next aligned address and is moved down.
- Wrong guess: that all slots read together and then sort together, leaving the disk idle for long.
  Staggering the slots, or smaller tasks, shortens the map's tail by about 0.2 s, but the wall time
  does not follow. Smaller tasks need a larger sample (0.5 against 0.15 s), and one reader per worker
  would halve the requests in flight on storage with a high latency.

## CPU-bound: 4 GB in tmpfs, 4 workers on 4 cores

One second of a phase is 1 CPU s/GB. The very first run touched memory that the hypervisor had not
yet mapped.

| Variant | Map s | Reduce s | Kept |
|---|---|---|---|
| Baseline's strategy | 1.74, 1.60, 1.64 | 3.11, 1.22, 1.23 | |
| No huge pages | 1.89, 1.68, 1.91 | 1.26, 1.52, 1.25 | No: costs 0.2 s/GB |
| Buffered output | 1.74, 1.64, 1.73 | 1.31, 1.22, 1.19 | No |
| and the task itself writes 256 KiB chunks | 1.53, 1.49, 1.55 | 1.40, 1.24, 1.20 | For scratch: gains 0.15 s/GB |
| Input read in parts of 512 KiB | 1.47, 1.55, 1.57 | 1.19, 1.27, 1.21 | No |
| Tasks of 40% of the size | 1.60, 1.49, 1.53 | 1.35, 1.36, 1.28 | No |

- Small reads gain 0.07 s/GB by keeping the checksum in the CPU cache, but multiply requests. A
  software prefetch in the checksum gains the same (microbenchmark: 0.144 to 0.084 s/GB).
- Printable text packs to seven eighths, so the column codec ran on it and took 22% of the samples
  to save copies in memory. A worker that listens on loopback now prices a cached byte at 1 ns
  instead of 4. Scan events are still compressed.
- Non-temporal stores into the window would gain 0.05 s/GB (microbenchmark: 0.106 to 0.052). Not
  kept: they would slow windows that fit in the CPU cache.
- Wrong guess: that a quarter of the time is the kernel zeroing pages, and the total 5 s/GB. Both
  came from a virtual machine that returns free pages to its host. On one that keeps them, the same
  code took 2.8 s/GB.

## A lost wake-up

The sample phase took either 0.02 or 0.17 s. The message server woke its event loop before it set
the flag that the loop reads without a lock, so a message could wait for the next heartbeat or the
200 ms poll timeout. The flag is now set first.

## The floor was too slow

rangesort first beat the two-copy floor twofold (6.3 against 11.4 s), which said more about the floor
than about rangesort. `copy_twice` now uses huge pages and preallocates its files, and its `mixed`
mode caches exactly what rangesort caches.

## io_uring

Not built. With fio, direct 2 MiB requests and 16 in flight, beside other load, threads read 0.87,
1.02 and 1.15 GB/s and io_uring 0.98, 1.01 and 1.04; writes were 0.98, 1.12 and 1.14 against 1.06,
1.18 and 1.10. io_uring saved about 0.03 CPU s/GB, 1% of a job.

## Slow write phases come from the storage

Three disk-bound runs took 17.9, 7.3 and 16.6 s beside a floor of 5 s, all of the excess in the
reduce. We suspected a regression. But each had been the first run after `generate`, and the floor
had always run later. The delay follows that position, whatever the program (10 GB, idle machine):

| First run after generating the input | Its write phase, s | Write phases of the next runs, s |
|---|---|---|
| Baseline | 10.5 | 2.5 (baseline), 2.5, 2.9 (rangesort) |
| Mixed floor | 15.8 | 8.1, 2.9, 2.5 (the first three variants below) |

We did not identify the mechanism in the storage. Alternating variants of 5 GB, on a
heavily loaded machine, differ by less than their runs do, so nothing was changed:

| Variant | Reduce s |
|---|---|
| Unchanged, twice per round | 3.53, 3.00, 2.60, 2.70, 2.91, 3.15, 3.12, 4.05 |
| No `nice` for reducers, 32 MiB map reads, scratch never direct | 2.14, 2.77, 2.44, 3.57 |
| No `fallocate` | 2.35, 2.54, 2.99, 2.72 |
| Buffered output | 1.92, 3.42, 3.05, 2.84 |
| Mixed floor | 2.90, 2.97, 2.66, 6.33, 2.45, 3.68 |

## Open

- In the 8.1 s write phase above, the coordinator started 21 extra reduce attempts for 128 ranges,
  although all workers shared the slow disk. Their cost is not measured.
- With the cache capped, the coordinator reruns maps although every holder is equally slow.
