# The coordinator's memory with many input files

## Problem

With 500,000 small files, the coordinator peaked at 1,370 MiB, against a goal of 512. Its resident size, sampled every 50 ms, with URLs of about 105 characters:

| Moment | Before, MiB | After, MiB |
|---|---|---|
| Listing at the submission | 290 | 290 |
| Job logged | 618 | 210 |
| Commit's listing | 1,086 | 387 |
| Input list written | 1,370 | 444 |
| Repeated submission of the finished job | 1,366 | 453 |

An `InputFile` message with its two strings takes about 370 bytes, so each copy of the list was 185 MB. The scheduler, the log's replica, the record in transit, each output operation, the commit's listing and the input list each had one.

## Options

| Option | Estimate |
|---|---|
| Share or move the copies | Two stay, in the scheduler and the log: 370 MB before any listing |
| Keep only the log's copy serialized | One copy plus the commit's listing still exceeds 512 MiB |
| Strip the directory from each URL | 44 MB a copy, and no gain if each file has its own directory |
| LZ4 blocks of 128 serialized files | Chosen: a few tens of bytes per file, and it needs no change for new fields |

All readers go through the list in order, or one split at a time, so one decoded block suffices. Later versions of single files are in a map beside the blocks.

The rest came with the same change, and was not measured alone. The input list's buffer is reserved instead of doubled. A finished job's list is packed before the input is listed. `malloc_trim` runs before background work, because glibc keeps what a listing thread freed in that thread's arena.

What remained was the listing itself (290 MiB) and the input list as one string (145 MB).

## Each command with 500,000 files

Peak RSS of a new coordinator for each command, one run each; 10 MiB when idle. The small files have 2 KB and URLs of 64
characters. The 16 files of 150 MB are from `zstd --long=27`. A re-sent file has a new modification time.

| Command | Small files: 1.1, MiB | Now, MiB | Now, bytes a file | 16 zstd files: 1.1, MiB | Now, MiB |
|---|---|---|---|---|---|
| `--dry-run` | 412 | 336 | 705 | 1,002 | 39 |
| A job | 443 | 382 | 803 | 32 | 36 |
| The same command again | 395 | 283 | 594 | 13 | 14 |
| The same, all files re-sent | 549 | 413 | 866 | 2,008 | 143 |
| `--exclude-sorted`, nothing late | 702 | 366 | 768 | 10 | 11 |
| `--exclude-sorted`, one late file | 827 | 388 | 814 | 11 | 12 |
| `--exclude-sorted`, all files re-sent | 703 | 458 | 961 | 2,048 | 142 |
| The output and one late file as input | 1,465 | 1,258 | 2,638 | | |

The two rows with re-sent small files took 897 and 1,191 MiB before their digests were compared in batches. The zstd
figures predate that change, and have one batch. If the first seven records of all files are equal, the seventh row is 987 bytes.

The three rows of `--exclude-sorted` were 1,153, 1,378 and 1,921 bytes, because it held the sources and the listing as
messages at once, and the job kept a digest of each re-sent file.

| Change | Bytes a file afterwards |
|---|---|
| The listing is packed before the sources are read. Their indexes are sorted vectors, not maps. | 1,015 and 1,016 in the first two rows |
| The input list is packed while its text is in memory | 803 in the second; the peak had been the parse |
| With both, a re-sent file is remembered by 16 bytes: a hash of its URL, size and version, and its source's checksum | 977 in the third |

I first meant to pack the sources. But a renamed copy needs random access to them, whereas the listing is read in order.

The last row still misses the goal of 1 KiB. The inherited sources are messages of 425 bytes in the job, in the log's
replica and in each operation. Packing them would not suffice, by my estimate: the seal reads them again, and the commit
also lists their directory. Those two would have to work on packed lists as well.

The coordinator, not a worker, still reads re-sent files; [duplicate-files](duplicate-files.md) says why.

## CPU time with 500,000 files

A job of 500,000 files of 2 KB on a tmpfs, with two workers of two threads, and a status request every 50 ms. Three
alternating runs at a load average of 34 to 47, so wall times are left out.

| | Coordinator, CPU s | Workers, CPU s | Slowest status, s |
|---|---|---|---|
| 1.1 | 14.7, 16.2, 19.6 | 16.8, 16.5, 17.9 | 0.4, 1.2, 1.0 |
| Before | 37.7, 33.7, 39.8 | 21.4, 20.7, 23.2 | 5.9, 3.2, 4.9 |
| Now | 25.2, 26.7, 26.4 | 23.1, 23.9, 23.1 | 2.0, 2.1, 1.7 |

| Cause | Share of the profile | Change |
|---|---|---|
| The 16 threads of a listing contended for the single malloc arena | About 22% of the coordinator, in futexes and the scheduler | They only call `statx`. One thread allocates the entries, in name order. |
| A sort of 7.5 million head hashes | 3% | A filter of two bits for each slot |
| Maps by URL, to compare a listing with the pinned files | 0.65 s of the seal's stall | None for an unchanged listing, and one instead of two at the commit |
| 15 regex searches for each file's signature | 2% of the workers, and their allocations | Only after the magic number; the gain is below the noise |

Turning off malloc's fast bins gave nothing. The rest of the coordinator's profile is flat. It lists the input once more than
1.1, at the seal, and handles each file's head hashes. The workers run 977 maps instead of 180, each with its own reader threads.

## A peak that varied

With one late file, the test of memory for each file usually measured 740 to 810 bytes, but 860 to 1,047 in 5 of 44
runs. glibc raises its threshold for `mmap` when such a block is freed, so a later listing's vectors come from the
heap. With the threshold fixed at 256 KiB, 80 runs gave 696 to 795 bytes, and at most 940 with all files sent again.
The price is 7% more CPU time of the coordinator in a job of 10,000 tiny ranges: 2.7 s instead of 2.5, in three pairs under load.

## Many ranges

At 40 TB the coordinator grew to 6 GiB. Reducers derived the range count from a field that the
scheduler had cleared, so each logged its block checksums: 1.2 GB in the job record and in every copy
of it. The task now states the count, and a test bounds memory and log size for each range and run.
With 5,000 ranges it measured 4.6 KB and 400 bytes.

For 100 MB in 10,000 and 100,000 ranges, with the state on a tmpfs, 1.1 took 3.2 and 52 CPU seconds.

| Cause | Change | Seen |
|---|---|---|
| A snapshot every 128 segments, whatever its size | At most one for each 16 KiB of it | With the next: 3.1 and 44 s |
| The rebalancer planned all ranges again for every 700 sampled gaps | It samples until it has a cut for each range | 107 rounds became 45 |
| Compaction decoded the stored snapshot | It compares the bytes | Peak RSS 550 to 495 MB; 2.7 and 49 s at a load average of 84 |

The gain in CPU time is within this machine's noise, and the growth is still 14 to 18-fold. I had
expected the snapshots to be most of it, but in 1.1 a slow snapshot also made the segments larger.
What remains superlinear: ranges of 10 records are smaller than a parcel, which costs the
rebalancer 12 placements (about 10 s), and each status adds up all accepted files (2 to 8%).

The same jobs at a load average near 100, with a status request every 0.5 s. Two runs, side by side:

| Coordinator's CPU s | 10,000 ranges of 100 records | 10,000 of 10 | 100,000 of 10 |
|---|---|---|---|
| Before; 16% of a profile added up the accepted files | | | 69.4, 60.3 |
| With a running sum | 4.1, 3.5 | 5.5, 4.5 | 58.9, 52.5 |

At equal range size the growth is 10.8 and 11.6-fold, and the profile is flat. On the same input it is
14 to 15-fold, because of the rebalancer's placements. It now returns after each, and a status then took at
most 0.55 s. I had blamed them for the slowest status, of 3.6 s, but that stayed. It comes at the job's end, when
100,000 accepted files are freed. The commit's two copies of the job take 0.7 and 1.6 s.

The bound for each range and run can fail: an output path of 3,000 characters gives 3,459 bytes of log
and 17,765 of memory, against limits of 1,000 and 8,000. It cannot see the fault of 1.1, which needs 500 GB of
checksums, and 1.1 passes it. The projection now checks the range count in each task.

## The status of 4.6 s

I expected a long computation. But the scheduler's longest event at 22,000 runs, 17,000 ranges and 250
workers takes 0.3 CPU s in the projection. And on 32 VMs, a job of 768 ranges had a status of 8.6 s
with raw files, and of 1.5 to 2 s with gzip. A session's first request waits for a log write, to confirm the
leader, so it takes up to two PUTs on a saturated store. That is the likely cause. It is unchanged: without
that write, a replaced leader would answer as if it still led.
