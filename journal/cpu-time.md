# The last CPU time of the main job

## Problem

The main job took 0.54 of release 1.3's CPU time, and the target is 0.5. Raw input and output took 0.99 of
its wall time, and the target is 0.9. The aim was 12% less CPU time. **About 3% was found**, by the sum of the
changes below; the first and the last build were not alternated on the idle machine.

## Method

- **Paired:** the old and the new code in one program take turns on the same block, on a busy Zen 4 with AVX-512
  masked. Equal code agrees within 0.5% for inflation, frames and the codec, and within about 1 ns for sorts. One ns
  for a record is 10 ms/GB.
- **The job:** 20 GB of `depot-files` on 32 Zen 3 vCPUs, with switches in one binary. Equal runs differ by 2 to 4%,
  so `perf` attributes the small changes.

## Changes

| Change | Gain by itself |
|---|---|
| The merge compares a cut with a vector, and its searches have no branches | The job: searches 77 to 52 ms/GB. Paired with the next row: merges of 32, 250 and 4,000 slices 25.7 to 24.4, 26.9 to 25.5 and 54 to 49 ns. |
| A prefix within 16 bytes takes two words instead of four (AVX2) | Paired: later levels and the gather 21.9 to 20.5 ns |
| A worker's runs share a field plan if its stored fraction stays within 10% | The job: learning about 40 to 8 ms/GB, at the same 14.9% of stored bytes |
| The record frame encoder survives three large frames in succession | The job: libzstd's matcher 56 to 34 ms/GB. Paired: `depot-files` 9.73 to 9.56 bytes for a record; `telemetry-files` 17.83 to 17.89 bytes, with 1 frame of 400 from libzstd instead of 33. |
| Inflation selects a literal by the sign of its offset | Paired: 2.7, 3.5 and 2.9% on depot, telemetry and message files |
| CRC32 as the dictionary's hash | Paired: encoding 29.6 to 27.7, 29.5 to 28.6 and 33.4 to 31.9 ns |
| Uploads use the [faster CRC32](inflate.md) | Not measured. libdeflate's took 116 ms/GB of the raw job. |

The first profile of the job was taken on a contended host, where unchanged functions took about 15% longer, so the
job's three gains are overstated by that much. The first two changes came with `vector_key_loops.h`, which has the
loops of both vector keys once.

## A gain that was not taken

A worker runs two tasks for each thread, so the kernel alternates them every few milliseconds, and each probably
reloads its caches. `sched_setattr` at a task's start can ask for longer time slices (Linux 6.12). The job with a
worker killed, four alternating runs:

| Task threads | CPU s/GB | Wall s |
|---|---|---|
| Default | 5.41, 5.33, 5.69, 5.37 | 5.15, 4.98, 6.16, 5.06 |
| Slices of 30 ms | 5.37, 5.26, 5.40, 5.34 | 4.97, 4.89, 5.13, 4.92 |
| Slices of 100 ms and `SCHED_BATCH` | 5.20, 5.25, 5.25, 5.21 | 4.92, 4.98, 5.04, 4.93 |

The last saves 3%. But a task that wakes then waits for the slices of all others on its core. Hedged reads, backups
and the verdicts on slow workers all judge latencies, and none was tested that way, on VMs or with 1,000 workers on
one machine. It is the first thing to try next.

## What failed

| Idea | Result |
|---|---|
| Grouping each 256 KiB of a map's records into 8 to 32 key buckets, so that the gather touches fewer pages | Paired, with pages of 4 KiB: 11 ns for a saving of 20; with huge pages, a saving of 4. The job: no change. **We had wrongly guessed that TLB misses make the gather slow on Zen 3.** |
| Prefetching in a loop before the gather's | No gain, with either page size |
| Gathering by moves of 16 bytes | The job: no gain |
| Merge batches of 32 or 128 records for each slice | Searches 97 and 26 instead of 52 ms/GB; the sum did not change measurably |
| Merge steps of 32 or 64 KiB, inflating 128 or 512 KiB at once, `sendfile` from 16 KiB | Within the noise |
| A stored byte at 2.5 ns instead of 1 | 13.8% instead of 14.9% stored, at equal CPU time |
| At 0.5 ns, which leaves most runs uncompressed | 9.1 instead of 6.2 CPU s/GB under `perf`, most of it new tmpfs pages |
| Inflating the first 32 KiB of a call behind the saved window, instead of selecting its source | 1% slower |
| XXH64 and the comparison of a decoded frame in one loop | At most 2 ns, for a dependency on xxHash's internals |
| Ranks of dictionary values in separate passes | 2 ns slower than in one |

Inflation without any load of a match, as a bound, is only 10% faster. With both threads of a core busy, each loop
runs about two instructions in a cycle, so only fewer instructions gain: overlapping or fusing loops does not.

## The distance to the roofline

CPU ms/GB of the job without a fault, under `perf`, before the last two changes. The limits are those of the named entries.

| Stage | Now | Limit | What stands in the way |
|---|---|---|---|
| Output frames | 1,140 | 500 ([aim](record-frames.md)) | libzstd's decoding of each frame, the comparison and XXH64 take 510, and are guarantees. |
| Sort and merge | 1,100 | 420 ([memory](vector-sort.md)) | The two gathers take 415. |
| Kernel | 730 | Not computed | Copies of about one byte for each byte of input, tmpfs pages, and clearing the arenas |
| Inflation with its CRC | 670 | 270 ([dependency chain](inflate.md)) | 12 tokens for a record, at 22 instructions |
| Run codec | 600 | Not computed; 390 for cached blocks on Zen 4 | About 12 passes over each block |
| Record and block hashes | 320 | 240 | That limit drops a map's second pass, which turns a memory error into a retry instead of a failed job. |
| All else | 520 | | Mostly functions below 20 |
| **Sum** | **5,080** | | |

## Raw input and output

The target is **missed**; the changes of frames and inflation do not apply. In a job of 9.1 s, MinIO took 7.4 CPU s/GB
and the workers 4.9, on 27 of 32 cores. Half of MinIO's time is the kernel's copies and pages, for one PUT and two GETs of
every byte. Our requests ask for one CRC32 and no SHA-256, and each range is one PUT. MinIO adds MD5 unless it runs with
[`--no-compat`](s3-client.md), and its own bitrot hash. The read-back is 1.7 to 1.9 s of the job, and only
`--trust-upload-checksums` removes it. S3 reads are hashed after a whole request, from uncached memory; hashing them as
they arrive would save an estimated 1 to 2%, and was not built.

The [second read](inflate.md#the-second-read) still precedes the reduces, for the reasons given there.
