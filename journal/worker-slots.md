# How a worker shares its memory among tasks

## Problem

A worker must stay within `--memory` plus 32 MiB, overlap I/O with computation, and not deadlock
when all its reducers wait for a run that only a map on the same worker can produce. The first
access to a page costs about 25 times a later one on our test machine (0.3 against 8 GB/s), so
memory cannot be allocated per task.

## Decision

Slots and output buffers are two pools, mapped once with huge pages and leased most recently used
first. Each task has a thread. A reducer holds an output buffer for its whole range, but a slot for
one window only, and at low priority: a queued map gets the next free slot. A reducer that waits for
a run drops its window if a map is blocked. It releases its slot before the final fsync.

Fetch and merge overlap across slots, and writes proceed in the background. Two alternatives were
rejected without being built. Two half-size windows per reducer would halve the slices, which are
only 30 KB at 1,000 workers. A slot reserved for maps would idle a third of a one-thread worker's
memory in every job without failures.

A map compares the checksum of the records it read with that of the records it wrote, and a reducer
checks the order of every record. Otherwise a sorter that duplicated one record over another would
pass the commit check, and a loser tree with offset-value codes never notices an unsorted input. In
a profile of 1 GB of scan events, the order check took 2.2% of all samples, and the three checksum
passes, of which this adds one, 6.2%.

## From equal slots to an arena

A plan recorded the slot size of the first workers. A worker with twice the memory and four times
the threads had smaller slots, and the job blocked for good. Tasks now name their sizes and share
one arena: task memory first-fit from the bottom, output buffers from the top.

Tasks of one size cannot fragment that, but mixed sizes can: an output buffer stays where it is
while its reducer waits for a large map, which then has enough free pages and no contiguous range.

| Option | Result |
|---|---|
| Wait for a contiguous range | Deadlock in exactly that case |
| Make the reducer restart its range | Loses its output so far |
| Move resident pages with `mremap` | No page faults, but it splits huge pages and multiplies mappings; not built |
| **Map the lease separately, and discard as many free pages** | Chosen: only the fragmented case pays for page faults, and the resident size is unchanged |

An output buffer is granted only while the memory of all its holders fits too. Otherwise surplus
reducers could leave too little for any window.

## Locks

The plan was `absl::Mutex`. With Debian 12's Abseil, four threads that each lock a private mutex
took 365 ns per lock, and 10 ns with the deadlock detector switched off (a shared machine, one run).
ThreadSanitizer also reported a race on a counter under that mutex, because the library is not
instrumented. `base/mutex.h` puts Abseil's annotations on `std::mutex` instead.

## Measurements

These are of equal slots. Peak RSS of one worker; 1 GB of input, 100-byte records unless stated:

| `--memory` | `--threads` | Case | Peak RSS |
|---|---|---|---|
| 16 MiB | 1 | 2 GB, 432 runs | 27.1 MiB |
| 16 MiB | 1 | map-side merge into 6 runs | 25.6 MiB |
| 16 MiB | 1 | 8-byte records | 27.4 MiB |
| 16 MiB | 1 | 50,000-byte records | 25.7 MiB |
| 256 MiB | 1 | 2 GB | 216 MiB |
| 256 MiB | 16 | | 214 MiB |
| 256 MiB | 32 | | 227 MiB |

With one of two workers killed during reduce, the other yielded its slots, reran the 48 lost maps
once each, and restarted none of its own reducers.

## Tried without a result

Reading a split in parts of 1 MiB instead of 32 MiB keeps the input checksum in the cache. On 2 GB
of uniform records in tmpfs, 4 cores, three alternating runs on a machine with other load, it took
4.99 CPU s/GB (worst 7.29) against 5.36 (worst 5.71); copying the data twice took 2.19. The
difference is within the noise, and small reads multiply S3 requests, so 32 MiB stays. The largest
entry of the profile above, at 23%, was the kernel zeroing new pages.
