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
| `--dry-run` | 412 | 336 | 706 | 1,002 | 39 |
| A job | 443 | 412 | 864 | 32 | 36 |
| The same command again | 395 | 288 | 605 | 13 | 14 |
| The same, all files re-sent | 549 | 402 | 842 | 2,008 | 143 |
| `--exclude-sorted`, nothing late | 702 | 550 | 1,153 | 10 | 11 |
| `--exclude-sorted`, one late file | 827 | 657 | 1,378 | 11 | 12 |
| `--exclude-sorted`, all files re-sent | 703 | 916 | 1,921 | 2,048 | 142 |

The two rows with re-sent small files took 897 and 1,191 MiB before their digests were compared in batches. The zstd
figures predate that change, and have one batch.

`--exclude-sorted` misses the goal of 1 KiB a file, because it holds the sources and the listing as messages at once. With
re-sent files it also keeps their digests for the seal, and takes more than 1.1. The coordinator, not a worker, still
reads re-sent files; [duplicate-files](duplicate-files.md) says why.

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
