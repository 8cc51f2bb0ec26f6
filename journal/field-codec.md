# Compression by learned fields

## Problem

On 128 VMs, runs were 20.6% of the input, and each point cost 0.17 CPU s/GB. The
[earlier codec](block-compression.md) cut records into columns of 8 bytes. A field that crossed a
column needed two dictionaries, a sorted key stored all of its varying bits, and text with shifting
fields did not compress. The entropy of a depot run is about 9.4 bytes for each record.

## Design

A plan divides the record into fields: constants, packed bits, deltas of binary or decimal numbers,
runs, dictionaries, and delimited text. The values of a run or dictionary, and each token of text, are
again a table with a plan. The plan is the shortest path through the record's offsets, at the CPU time
plus a price for each stored byte: 1 ns in local memory, 4 ns on a local disk, 8 ns for other runs, and
16 ns for output.

Each block describes itself, so holders still slice one mostly by copying bits: 4 us for half of 655
records. Ten key lookups take 7 us, where they took about 1. The code is scalar and SSE2. Compiling
it for x86-64-v3 gained under 10%.

## Runs

Blocks of 655 records from a run of 100 MB in a dataset of 20 GB. g++ 12 on a Xeon at load average 50,
where times are about 1.7 times those of an idle core; per-block medians of three. Each cell has the
stored percentage, and the s/GB to encode and to decode. `telemetry-files` was not used for tuning.

| Distribution | Columns of 8 bytes | Fields at 1 ns | Fields at 8 ns | LZ4 | zstd 1 |
|---|---|---|---|---|---|
| `depot-files` | 17.7; 0.70, 0.29 | 14.8; 0.44, 0.24 | 12.1; 0.54, 0.31 | 30.6 | 20.6 |
| `telemetry-files` | 22.2; 0.68, 0.29 | 21.0; 0.45, 0.29 | 16.8; 0.63, 0.37 | 35.3 | 28.0 |
| `message-files` | 32.0; 0.72, 0.31 | 30.1; 0.52, 0.29 | 10.5; 1.16, 0.71 | 26.6 | 19.5 |
| `sorted` | 14.0; 0.62, 0.28 | 7.6; 0.28, 0.20 | 6.9; 0.35, 0.29 | 19.3 | |

In the main job (20 GB, 32 Zen 3 cores, `perf`, three alternating runs) the codec went from 0.88 to 0.72
s/GB, and the shuffle from 18.2% to 14.9% of the input. LZ4 remains for free text; rows later got [their own codec](row-codec.md).

- A plan from the blocks of a hot key doubled the size of the others (`giant-shipper`: 30% against
  15%). A plan is therefore replaced when the stored fraction grows by half, and not when it falls.
- A fraction of 1 hides every change of the records, so such a plan is learned again from 8 KiB at each
  probe. A test with four kinds of records in turn found that.
- At 8 ns, `tiny-records` (8 random bytes) took 7% more CPU time for 17% fewer bytes. Runs that stay on
  one machine therefore keep their price. Learning is 0.1 to 2.7% of a job of 400 MB.
- Learning from a whole block takes 2 ms. The sample is at most 1/512 of a run.
- **Failed:** a dictionary in one pass, with a branch for a new value. It has fewer instructions, and
  was 10 to 30% slower even for 32 values.
- **Failed:** AVX2 copies of the loops, and CRC32 as the hash: within 3% of the same time.
- Bit planes with a prefix code were not built: their prototype lost on `depot-files`.

## Output

`--compression columns` stores the same payloads as frames of 256 KiB. `frame_benchmark`, as in
[record-frames.md](record-frames.md); times include decoding and comparing each frame.

| Distribution | libzstd: ratio | s/GB | Columns: ratio | s/GB |
|---|---|---|---|---|
| `depot-files` | 9.91 | 2.22 | 17.1 | 0.99 |
| `telemetry-files` | 5.14 | 2.92 | 8.2 | 1.19 |
| `message-files` | 7.64 | 2.88 | 17.7 | 1.94 |

The main job with 4 GB on 8 cores of that Xeon, clang 14, three alternating runs after one to warm up:

| Output | Stored | Wall s | Workers' CPU s/GB | MinIO's |
|---|---|---|---|---|
| zstd | 9.7% | 4.00, 4.33, 3.95 | 4.63, 4.58, 4.61 | 0.75 |
| columns | 5.8% | 3.59, 3.99, 3.81 | 4.24, 4.20, 4.25 | 0.61 |

It is not the default, because `zstd -d` cannot read it. The files keep the seek table of zstd, and may
hold zstd frames. So incompressible records need no second writer, and one decoder of frames serves
every reader and the input path. A skippable frame would have made `zstd -d` print nothing and succeed.

## What stands in the way

Finding distinct values is half of the encoder: 38 instructions for each row and field. Dictionaries
are about 2 of the 12 bytes, and more in small blocks. One for the whole job would remove both costs,
but every task would need it, and it would gain little on fields with unbounded values.
