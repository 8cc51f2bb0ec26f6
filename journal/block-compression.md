# Block compression

[field-codec.md](field-codec.md) has since replaced the column codec.

## Problem

Between VMs a byte costs about 8 ns of CPU time (1.4 cores at 170 MiB/s), so bytes on the wire decide
the job time. On one machine the whole job may use 300 ns per scan event. We needed at least
threefold compression of small slices at a small part of that.

All figures come from a shared 32-vCPU AMD EPYC machine on which other programs were running. Times
vary up to twofold between runs, so compare only within a table. Ratios are exact.

## Codecs

`build/bench/micro/codec_benchmark scan-events` keeps all of these. It uses blocks of a sorted run
of a 100 GB dataset. Times are ns per record for blocks of 20 KB, the median of five, at load
average 3; encoding includes one copy of the block from memory.

| Codec | Ratio, 4 KB | 20 KB | 60 KB | Encode | Decode |
|---|---|---|---|---|---|
| **Columns** | 3.25 | 4.95 | 5.91 | 40 | 11 |
| LZ4 | 2.45 | 3.10 | 3.33 | 117 | 25 |
| zstd 1 | 3.48 | 4.64 | 5.10 | 234 | 99 |
| Byte transpose, LZ4 | 2.23 | 2.57 | 2.73 | 165 | 84 |
| Byte transpose, zstd 1 | 3.26 | 3.71 | 3.87 | 255 | 139 |
| XOR with previous record, LZ4 | 1.91 | 2.22 | 2.54 | 194 | 50 |
| XOR with previous record, zstd 1 | 2.72 | 3.28 | 3.71 | 424 | 142 |

Wrong guess: a transpose or a delta would help. Both hurt. A run covers a minute of the day, so it
has about one scan per parcel, and adjacent records share only the start of the key. The redundancy
is in whole fields with few values, which both filters break up. They help only on `sorted`, where
a parcel's scans are adjacent (zstd: 7.98 alone, 9.33 after the delta; columns: 6.64).

The column codec uses what LZ4 must search for: fields are at fixed offsets. For each 8-byte column
it packs the bits that vary (`pext`), through a dictionary if that is smaller. LZ4 remains for
repetitions at other offsets. zstd never repays its time at 8 ns per byte on this data.

## Changes to the column codec

Ranges of three alternating runs, ns per record, at load average 200.

| Change | Before | After | Kept |
|---|---|---|---|
| Skip the dictionary if the last 16 rows predict that it is too large (encode, 20 KB) | 48 to 56 | 42 to 51 | Yes; the ratio falls by under 1% |
| Decode in the workspace, then copy (decode, 64 KB, uncached output) | 24 to 44 | 19 to 22 | Yes |
| Prefetch the output instead | 24 to 44 | 24 to 39 | No |
| Compile for x86-64-v3 (encode, 20 KB) | 43 to 49 | 43 to 47 | No |

## Policy

`BlockEncoder` measures each codec's ratio on one block in 4 MiB and minimizes codec time (columns
0.4, LZ4 1.4 ns per byte) plus 4 ns per stored byte. That price is an assumption between that of
memory (about 1 ns) and that of a VM's network (8 ns). The bottleneck is not measured: the column
codec is cheap enough to use everywhere, and a fixed price makes a run's bytes a function of its
records. The price of that simplicity: free text sorted entirely in memory pays for LZ4 without need.
A cluster on loopback now uses 1 ns for cached runs: see `local-io.md`.

The case least favorable to compression has no network and no disk limit: 2 GB of scan events in
memory on four local workers. CPU seconds of the whole job, user plus kernel, in three alternating
runs beside other load:

| Scratch | No compression | Automatic |
|---|---|---|
| tmpfs | 14.3, 11.1, 10.9 | 9.1, 11.0, 9.2 |
| Disk | 9.2, 9.2, 10.0 | 11.1, 8.8, 10.1 |

Compression adds about 0.55 s/GB of user time and saves about as much in the kernel, or more.
