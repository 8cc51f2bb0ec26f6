# Compressed input

## Problem

Release 1.0 refused `.gz` and `.zst` files. Everything after the listing addresses records by index: splits, samples, digests, the record count at the commit, reruns. A compressed file has no known record count and no random access.

The target was 500 GB in 4,000 zstd files on 250 cores in 43 s. There, one decompression pass costs about 2 s and one read of the compressed bytes about 4 s, so a separate pass would take 10 to 14% of the time.

## The size of a file

| Option | Result |
|---|---|
| Runs named (file, chunk), provisional until the trailer | No pass for any format. But the run count, the ranges and every cut's run id are unknown until the maps end, and one attempt yields many runs. That changes the ledger, the budget and the fetch tables. Not built. |
| Always decompress once to count | Simple, and exact. Costs the pass above. Kept for files that state nothing. |
| Read the statements at the listing | Two requests for each file on the coordinator, while the client waits. Not built. |
| Walk the block headers of a zstd file | Exact without decompression, but reads all bytes or makes one request for each 20 KB. |
| Trust gzip's `ISIZE` | It is modulo 4 GiB and covers only the last member, with nothing that shows either. |
| Workers take a statement if there is one, else count; maps confirm | Chosen. |

A measure stage precedes the plan. After it, an extent means what it did, so digests, sources, balance and reruns needed no change.

A statement is safe because every entry point and every file end is reached by exactly one map, which requires a frame to end at just that compressed and decompressed offset. That map started at an earlier entry point, so the file is confirmed by induction. A file that is stated to hold no records has no map, and is always decompressed. The fuzzer checks the property: a stated size gives the bytes of a full pass, or an error.

### Wrong statements

`cat a.zst b.zst` is valid, and its first header covers only `a`. The measurement decompresses 384 KiB anyway, for the signature check, and distrusts a size whose ratio is far below that of this head. That finds most concatenations, but not a small frame appended to a large one.

The first version then discarded the plan, measured everything and started again. This was a wrong guess: with such a file in the chaos datasets, the checker reported that a job went from `map` back to `plan`, which the guarantees rule out. All maps of such a file read it from its start, so only its last split depends on the size, and that one has failed. Now the stage measures only files of this kind, that split takes the further records, later split ends shift, and the plan hash and all recorded runs stay. A wrong seek table still discards the plan, since finished runs may have started at wrong offsets.

## One large file

| Option | Result |
|---|---|
| Each map skips to its split | Quadratic: 2,000 splits would be 1,000 passes. |
| Checkpoints with the 32 KiB window | Works for gzip only. libzstd cannot restore a decoder within a frame. |
| Copy the file to staging in seekable form | Spreads the work best, but adds durable files that can be lost, a write of the whole input, and serial compression. Not built. |
| One map for the file | One pass, but one thread sorts it all, into one worker's scratch. |
| At most four maps between two entry points | Chosen: at most 2.5 passes at any size. Maps merge in several levels if their split needs it. |

Frame ends are entry points, whether a seek table or the counting pass found them, so `bgzip`, `pzstd` and seekable files divide freely. A job keeps at most 131,072 of them. The planner's tests count the decompressed bytes of maps and samples for 500 GB on 125 workers: below 1.01 passes for 4,000 files and for one seekable file, and below 2.6 for one frame.

A sample reads only near entry points, since skipping costs as much as reading. For a sorted file that is the worst sample, and rebalancing repairs it.

## Memory

The zstd context and window are placed in the task's memory. The measurement reports what each file needs, the planner subtracts the largest need from a map's sort memory, and it plans fewer, larger tasks if that would exceed half. The decoder checks the header itself, because the library skips the window when a whole frame happens to fit the buffers, which would make a refusal depend on buffer sizes.

A window that was too large at first failed only in the planner, after the 30 s that it waits for larger workers. The measurement now applies the limit of its own worker.

## Cost

`bench/compressed_input.py --size 2GB`: the same scan events from the page cache, on 8 cores of an otherwise idle AMD EPYC machine, at commit a3e32df. This is **one run**, on a host with contention: a time limit ended the series before `bgzip` and before the repetitions. All outputs had the same checksum.

| Input | Wall s | CPU s | Before the plan, s | Maps |
|---|---|---|---|---|
| Raw files | 2.4 | 11.0 | 0 | 64 |
| Seekable zstd files | 2.8 | 11.9 | 0.06 | 64 |
| zstd files that state their size | 2.8 | 12.2 | 0.09 | 64 |
| zstd files from a pipe | 2.9 | 14.6 | 0.53 | 64 |
| gzip files | 4.3 | 24.4 | 0.98 | 64 |
| One zstd frame | 7.3 | 20.2 | 0.01 | 4 |
| One gzip member | 16.9 | 33.6 | 7.1 | 4 |

zlib decompresses about 0.28 GB/s on a core, so its two passes cost more than the sort itself.

## Not done

- gzip uses zlib, for both passes. libdeflate has no streaming interface, and Debian has no static ISA-L.
- `verify` reads each compressed input file with one task, even if it is seekable.
- A changed file still makes the repeated command start a new job. Shifting split ends as above would keep the other runs, but recorded runs, ranges and accepted files would have to be revoked too.
