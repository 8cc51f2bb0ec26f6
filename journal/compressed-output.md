# Compressed output

**Problem.** The store is 95% of the cluster's floor, and sorted scan events compress almost ten
times. A PUT needs its size in advance, each request costs as much as 6 MB of data
(`s3-request-size.md`), and on the benchmark cluster each CPU s/GB costs about 2 s.

## Level and frame size

`zstd -b` 1.5.4 on 60 MB of sorted scan events, on one AMD EPYC core; medians of three runs.

| Level | Frame | Ratio | Compression, s/GB | Decompression, s/GB |
|---|---|---|---|---|
| -8 | 256 KiB | 4.78 | 1.00 | 0.40 |
| -4 | 256 KiB | 7.20 | 1.13 | 0.49 |
| -2 | 256 KiB | 8.57 | 1.28 | 0.50 |
| -1 | 256 KiB | 8.89 | 1.27 | 0.49 |
| **1** | **256 KiB** | **9.66** | **1.34** | **0.52** |
| 2 | 256 KiB | 9.52 | 1.73 | 0.55 |
| 3 | 256 KiB | 9.11 | 1.78 | 0.60 |
| 1 | 64 KiB | 9.10 | 1.43 | 0.57 |
| 1 | 128 KiB | 9.48 | 1.35 | 0.52 |
| 1 | 1 MiB | 9.87 | 1.29 | 0.52 |

We expected a negative level to win on a CPU-bound cluster. It does not: -4 saves 0.2 s/GB, or 0.4 s
there, and stores a third more. Higher levels are both slower and larger. Smaller hash tables and
longer minimum matches changed nothing beyond noise.

A frame is one block of `block-checksums.md`. The position-dependent checksums, which cover the
decompressed records, and the search are then those of raw outputs, and the manifest determines the
size of the seek table and of each frame's content. A frame's own checksum would not be enough: two
exchanged frames with their table entries are a valid seekable file. It is still written, so that
`zstd -d` checks something.

`verify` reads ranges with the code of `read` rather than as a stream, because a stream decoder skips
the seek table, and would pass a file that `read` refuses.

## Sending a file of unknown size

A reducer on the cluster has a range of 250 MB, an output buffer of 30 MB and 180 MB of task memory.
The request counts below are computed, not timed; tests assert those of the choice.

| Option | Requests for a range | Why not alone |
|---|---|---|
| Compress twice, first for the size | 1 | Doubles the merge and the compression |
| Parts of the buffer's size | 1 at a ratio above 8.6; else 2 or more parts and 4 requests around them | Incompressible records need 9 parts, where raw output needs 2: about 15% more |
| A larger buffer in the plan | 1 | Takes the memory from maps and batches, whose size decides the number of fetches |
| Also use the memory that the batch leaves free | 1, down to a ratio of about 4 | Incompressible batches leave none |
| Frames of raw blocks, whose size is known | As raw output | Compresses nothing |

The choice combines the buffer, the free memory and raw blocks. After 8 frames that save less than
1/32, the next 1,024 frames or the rest of the batch are raw blocks, which are merged straight into
the request like raw records; a retry merges them again. The library cannot be told to write raw
blocks, so the 20 bytes around them are our own code. Switching in the middle of a batch was
preferred to probing first and restarting, which would decode a window twice.

Two costs remain. Compressible records that follow 2 MiB of incompressible ones stay uncompressed
for up to 256 MiB. Records with a ratio between 1.03 and about 2 leave little free memory, and go in
parts of the buffer's size, which may be slightly below 32 MB.

The encoder's 1.1 MiB cannot come from the heap, where 32 tasks would exceed the allowance above
`--memory`, nor from the output buffer, which is 1 MiB on the smallest worker. The plan moves it from
the task's memory to the output buffer.

## Results

`bench/compressed_output.py` on 8 of those cores and a virtual disk, with a cold cache. Wall seconds
are the median of three runs and their range, followed by the median CPU seconds.

| Command | Raw | zstd |
|---|---|---|
| `read`, 20 GB | 4.96 (4.65 to 4.99); 6.1 | 2.95 (2.82 to 3.25); 16.2 |
| `read --key` in 20 GB: median; slowest of 60 | 12 ms; 52 ms | 11 ms; 17 ms |
| `sort`, 5 GB | 10.2 (5.4 to 10.8); 14.2 | 3.2 (3.0 to 3.5); 19.7 |
| `generate`, 5 GB | 1.44 (1.29 to 1.58); 3.1 | 2.38 (2.31 to 2.39); 17.8 |
| `verify --output-only`, 5 GB | 1.26 (1.21 to 1.39); 4.0 | 0.78 (0.73 to 0.93); 5.8 |
| Python `read_arrays`, 5 GB | 1.84 (1.82 to 1.94); 1.5 | 4.82 (4.69 to 4.89); 4.8 |
| `sort`, 5 GB, incompressible | 6.0 (5.5 to 9.5); 12.7 | 12.0 (5.7 to 12.0); 12.6 |
| `generate`, 5 GB, incompressible | 1.38 (1.23 to 1.66); 2.1 | 2.98 (1.75 to 3.03); 4.8 |

These are of the first version, and showed two gaps. The Python reader decompressed on one thread and
then joined the blocks; it now uses four threads and one array. Incompressible records cost no CPU
in `sort` but twice the time: the likely cause is that a file of unknown size was not
preallocated, so each direct write extended it. Segments of known size now are. The effect of these
two changes has not been timed, and this disk's write times vary twofold.

## Incompressible records, again

With zstd output they cost 8% more CPU than without, against a limit of 5%. Samples of 3 GB on 4
workers, in ranges of 47 MB, of about 8,500 in all:

| Extra work | Before | After | Change |
|---|---|---|---|
| A copy from the frame's buffer to the file's | 230 | 0 | Raw blocks hold whole records, so the merge writes into the file's buffer. |
| Probing | 240 | 120 | Four frames instead of eight |
| XXH64, which `zstd -t` checks | 235 | 260 | Kept; it is now computed in parts. |

That leaves 4%. The totals of equal runs differ by more than this, because the kernel's zeroing of
new pages takes between 90 and 2,200 samples. We first took that for a cost of the writer.

## Incompressible records

As of release 2.0; from `docs/formats.md`.

After 1 MiB that does not compress, up to 256 MiB are stored uncompressed, which adds 0.01%. The stored bytes may therefore depend on the workers' memory. They also depend on the processor.
