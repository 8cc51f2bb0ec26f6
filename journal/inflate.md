# Inflation

## Problem

zlib took 2.5 to 3.2 of the main job's 9.3 CPU s/GB, and set the speed of every long stream and of every rerun. Recovery also needs restart points within a member.

## Options

| Option | Result |
|---|---|
| libdeflate | It has no streaming interface, and a member may hold gigabytes. |
| ISA-L | Debian's and conda-forge's packages are shared libraries only. `apt-get source` fails without `deb-src` lines, so `./run.sh` would have to edit the system's sources, and needs an assembler. In an earlier comparison it also accepted 3 flipped bits that zlib refuses. |
| zlib-ng | Not in Debian 12, and slower than both. |
| Our own | Chosen: `src/compression/deflate`. |

## Design

Depot records from `pigz` have 5.1 literals and 7.1 matches in 100 bytes, in no predictable order. The usual loop branches on that, and makes two dependent lookups for a match. Counted on 10 MB of each input, for 100 bytes:

| Input | Tokens | Matches over 32 bytes | Tokens whose codewords exceed 10 bits | 11 | 12 | 13 |
|---|---|---|---|---|---|---|
| `depot-files` | 12.2 | 0.12 | 2.24 | 0.55 | 0.19 | 0.10 |
| `telemetry-files` | 20.0 | 0.08 | 2.02 | 0.57 | 0.24 | 0.13 |
| `message-files` | 12.3 | 0.44 | 2.39 | 0.70 | 0.21 | 0.08 |
| C headers | 8.7 | 0.63 | 1.93 | 1.22 | 0.74 | 0.44 |

So one table of 12 bits resolves the length, its extra bits and the distance's codeword together. A literal is a match of one byte from a constant array. Every such token is then one 32-byte copy with a conditional move, and the only branch is taken by the other 2.5%. The number of bits to consume is in its own table of 4 KiB, because only it delays the next lookup.

The output goes straight to the sort buffer. In the first 32 KiB of a call, a second conditional move selects the saved window. That was half of each block of 64 KiB, so the reader now decodes 256 KiB at once: 0.58 against 0.62 of ISA-L's time, in one comparison on a busy Intel host. 128 KiB made no measurable difference in the job.

## Speed

CPU s/GB with the CRC, for 100 MB in pieces of 256 KiB, on one thread of an idle AMD Zen 3; medians of five alternating runs, whose least was within 0.5%. The design was chosen from the counts of the first four inputs, and not tuned afterwards.

| Input | Ours | ISA-L 2.30 | libdeflate 1.14 | zlib 1.2.13 |
|---|---|---|---|---|
| `depot-files` | **0.47** | 0.84 | 0.83 | 2.08 |
| `telemetry-files` | **0.72** | 1.34 | 1.24 | 2.92 |
| `message-files` | **0.53** | 0.91 | 0.87 | 2.28 |
| C headers | **0.50** | 0.85 | 0.72 | 2.05 |
| `depot-files` from `bgzip` | **0.65** | 1.06 | 0.97 | 2.32 |
| Random base64, 50 MB | 2.84 | **2.31** | 2.79 | 3.48 |

In the main job, with both threads of each core busy, the loop takes 0.57 s/GB.

libdeflate's CRC takes 0.079 s/GB on Zen 3, and took 0.125 in the job. `crc32.cc` first reduces the bytes by a multiple of the polynomial that has five terms, which needs only exclusive ors: 0.033 to 0.041 s/GB. On Intel's Emerald Rapids both take 0.06.

## What failed, or was not built

| Idea | Result |
|---|---|
| Prefetching the output or the input | No gain in three alternating rounds. |
| Two literals in an entry | 7% fewer lookups on depot records and 3% on telemetry, for a table that costs more to build. It is why ISA-L wins on base64. Not built. |
| Several speculative cursors in one block | They hide latency, which the core's other thread already does. Not built. |
| A vector type with `aligned(1)` in an alias declaration | clang ignores the attribute there, and crashed on an aligned move. `memcpy` gives the same instructions. |

The loop has about 23 instructions for a token, and its dependency chain is 7 cycles. That is 0.27 s/GB at 3.2 GHz, against about 0.40 without the tables and the CRC. Only fewer tokens would gain much more.

## Checkpoints

A checkpoint is the start of a deflate block: both offsets, the unread bits, the member's CRC so far, and the window, compressed by zstd. So a reader that starts there still verifies the trailer. Its checksum is seeded with the file's stored size, and a damaged one is ignored. It cannot show that the file is the same, so the caller compares the records.

## Validation

`inflater_test.cc` compares the inflater with zlib: every level and strategy, random codes of up to 15 bits that no compressor writes, every split point, every truncation and every flipped bit of small streams, and all header fields. `inflater_fuzzer` ran 822,000 inputs under AddressSanitizer without a difference.

## The second read

A recent POSIX file is read twice, and the second read inflated it again. A map now hashes the stored bytes of each compressed file that it reads whole, and the second read compares only that hash. CPU seconds of `sort` on 2 GB of gzip files, three alternating runs on a busy host:

| Build | Old files on ext4 | On tmpfs, read twice | Difference of the medians |
|---|---|---|---|
| Before, with zlib | 22.4, 22.7, 23.7 | 29.9, 31.5, 31.8 | 4.4 s/GB |
| Now | 9.7, 10.0, 10.2 | 10.1, 10.2, 10.4 | 0.1 s/GB |

The plan was also to run it beside the reduces. That is not built: too little remains to hide, and the seal, a dataset's claim and the duplicate check would all become revocable. Raw files, and the parts of a divided compressed file, still have their records compared.
