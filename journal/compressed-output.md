# Compressed output

**Problem.** The store is 95% of the cluster's floor, and sorted scan events compress almost ten
times. A PUT needs its size in advance, each request costs as much as 6 MB of data
(`s3-request-size.md`), and on the benchmark cluster each CPU s/GB costs about 2 s.

## Level and frame size

LEVELS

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

RESULTS
