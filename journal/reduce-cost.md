# The CPU time of a reducer

## Problem

At 40 TB, reducers took about 3 CPU s/GB against 1.9 at 10 TB, with three times the runs. On 500 GB
with zstd output, a host's profile had zstd at 17%, merging at 7%, decoding at 4% and the index cache
at 1.5%. All figures below are CPU times from a loaded 32-core machine.

## Merging 16,000 slices

A window of 2.4 GB in 16,000 slices gives each batch 50 records of each slice. The binary searches for
the batch's end took 22% of the merge: each was 11 dependent cache misses, with keys compared by the
byte. The pass that writes prefixes took 26%, since it prefetched 64 records ahead, beyond the slice.

| `counter-ids`, best of three | ns per record |
|---|---|
| Before, in three sessions | 101, 131, 125 |
| 32 searches advance together, compare words, and use 64 samples for each batch | 69 |
| Prefetches also continue in the next slice | 65 |

The second step is within the noise. With 100 to 4,000 slices of depot files, neither step was visible.

## zstd

26 MB of sorted records in frames of 256 KiB, zstd 1.5.4; best of 15, in two sessions.

| Variant | Depot files: s/GB | Ratio | `counter-ids`: s/GB | Ratio |
|---|---|---|---|---|
| Level 1 | 1.15, 1.63 | 10.04 | 0.43, 0.65 | 45.9 |
| **A hash table of 2^12 entries** | 1.04 | 10.01 | 0.46 | 45.7 |
| That, with a minimum match of 7 | 1.02, 1.54 | 9.98 | 0.46, 0.63 | 45.6 |
| A search step of 2, with Huffman literals | 1.04, 1.51 | 9.75 | 0.40, 0.57 | 47.9 |
| No frame checksum | 1.08 | 10.04 | 0.44 | 45.9 |
| Only `ZSTD_compressSequences`, on given matches | 0.54, 0.83 | 8.91 | 0.29, 0.40 | 24.0 |
| Our own search, only in the previous record | 1.36 (second session) | 7.20 | 0.49 (the same) | 73.8 |

The guess was that a search that knows the record size would halve the time. But encoding the matches
is already half of it, and the simplest such search saved 16% for 39% more bytes. The smaller table
costs 5% more bytes on source code, for 9% less time. [record-frames.md](record-frames.md) later
replaced both the search and the encoding.

## Serving a slice

With 1.15 million slices of 70 records, cuts inside blocks and uncached runs, a slice cost about 25 us
on both sides together. That is 2% of the reduce phase at 40 TB, and about 1 s at 500 GB. Looking up
each cut once less, and hashing it without formatting, changed nothing in three pairs of runs (2.80 to
2.97 CPU s/GB). Locating a request's cuts once for all its runs was therefore not built.

## Why reducers wait

These are inferred from counters, and were not reproduced at full size.

- Every batch needs every holder, so a holder that reads in small pieces delays all reducers. At 10 TB
  the mean read was 160 KiB. See [read-cache-size.md](read-cache-size.md).
- Fetch time includes decoding, and every stall for a rerun. The job of 40 TB had 657 reruns.
- A worker of 12 GiB has about one slot for each core, so nothing overlaps a fetch or an upload. A
  range of 2.5 GB needs only 50 MB as blocks; smaller windows and more reducers were not tried.
