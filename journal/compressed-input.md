# Compressed input

The first part describes streams that are read once. The second is the design of release 1.1, which that replaced.

## Streams that are read once

### Problem

Release 1.1 needed every size before its first map. On 500 GB, gzip input took 149 s against 119 s for the same records raw. Counted at an S3 proxy, one 60 MB file was read 3.57 times if it was gzip or came from a pipe, and 2.58 times if its zstd header stated the size. It is now read 1.07 times; the excess is 4.3 MB for the listing, the estimate and the sample.

### One reader

A map, a sample and a scan differ in what a bad file means, so the reader has no opinion: it reports each extent's end with a status, and continues if the callback allows it.

| Option for "a map reports all its bad files" | Result |
|---|---|
| Start a new reader after each bad file | Quadratic: each start reads a buffer of thousands of small files. Not built. |
| Check each remaining file with its own reader | One request at a time, or one zstd window for each thread. Not built. |
| A status for each concurrent read, delivered in order | Chosen. `verify` now also names every corrupt file of a task. |

The reader looks one byte ahead. That shows whether a full run is the last one, whose file holds the map's result, and it verifies the trailer before that run is written.

### Seek tables without a logged list of entry points

Each part reads the table itself, in pieces of 64 Ki entries. A part that ends within the file must see a frame start exactly where the table lists the one in which the next part starts, so the file is confirmed by induction from its first byte.

The first version let the first part jump to the frame that holds the end of the header. Nothing confirmed that jump, so a false table could have shifted every record of a file whose header exceeds a frame. It was found while adding the signature check of headers. The first part now starts at byte 0.

A table is read by every part, so one file of 500 GB in frames of 256 KiB would cost 16 MB for each map. Files of 2.5 GB cost 80 KB.

### Windows

A window is unknown until its frame is read, and may grow in any later frame.

| Option | Result |
|---|---|
| Lease the window in addition to the task's memory | Two maps that each hold a share and wait for a window deadlock. |
| Put the window on the heap | Exceeds `--memory` by 128 MiB for each map after `zstd --long`. Right for samples and estimates, which touch only the first megabytes. |
| Release everything, lease more, start again and skip the stored runs | Chosen. Usually costs the first two requests. |

A task takes at most two thirds of the arena, because reducers that wait for its run keep their output buffers. It grows only once the cuts have arrived, because a sample may need the memory. `zstd --long=27` needs `--memory 256MiB`, which 1.1 refused. `--dry-run` on 16 such files peaked at 38 MiB against 583 MiB.

A map that waits for more than its share shows no progress meanwhile, and the coordinator does not know its real size. Such input runs one map at a time on a small worker.

### Speed

2 GB of depot files in /dev/shm on a shared machine with a load of 12 to 90 on 32 cores, so only CPU time counts. Old and new alternated; each cell has three runs. All outputs had one checksum.

| Input | Workers | 1.1, user CPU s | Now |
|---|---|---|---|
| 32 raw files | 1 of 2 GiB | 4.7, 5.2, 5.0 | 5.3, 4.9, 4.6 |
| 32 gzip files | 1 of 2 GiB | 24.1, 23.6, 23.7 | 11.4, 11.0, 10.1 |
| 32 files from `zstd FILE` | 1 of 2 GiB | 10.2, 11.5, 11.6 | 7.7, 7.4, 7.5 |
| One gzip member | 4 of 256 MiB | 28.3, 29.8, 27.3 | 11.2, 12.8, 12.1 |
| One zstd frame | 4 of 256 MiB | 15.6, 14.3, 13.7 | 8.7, 8.7, 9.2 |

gzip costs 6.1 s more than raw at the medians, and one pass of zlib alone 5.2 to 6.5 s. The wall times of the two single files were 16.4 against 8.5 s, and 5.6 against 5.1 s.

One stream has one map, where 1.1 had four. So a map borrows an idle share of the arena for each next run, while up to two threads sort and write the previous ones. It borrows for one run at a time, and never while another task waits. By itself, with one worker of 2 GiB:

| Input | Map phase without, s | With |
|---|---|---|
| One gzip member | 8.5, 9.1, 7.8 | 6.7, 5.6, 6.0 |
| One zstd frame | 5.1, 3.7, 3.8 | 2.5, 2.6, 3.0 |

Compressed bytes are fetched into one half of a buffer while the other is decoded, also while a run is sorted. The buffer grew from 1/32 to about 1/8 of the task, plus what the decoder leaves of its 8.5 MiB: at `--memory 256MiB`, a request has 9.4 MiB for gzip and 8.2 MiB for zstd up to level 8, against 2.8 MiB before. Neither was measured on a cluster. Higher levels pay for that with one restart.

A raw split is one run, so it has nothing to read while it is sorted, and the other tasks of the host keep requests in flight. Reading the next split early would need the memory of another task.

### Inflaters

200 MB of depot records from `gzip -6`, output in pieces of 64 KiB, three runs each.

| Library | CPU s/GB | Static in Debian 12 | Streams |
|---|---|---|---|
| zlib 1.2.13 | 2.9, 2.6, 3.3 | Yes | Yes |
| zlib with libdeflate's CRC32 | 3.1, 3.0, 3.0 | Yes | Yes |
| Beast's inflater with libdeflate's CRC32 | 3.6, 3.4, 2.8 | Yes | Yes |
| libdeflate 1.14 | 1.3, 1.3, 1.3 | Yes | No |
| ISA-L 2.30 | 1.2, 1.2, 1.2 | No | Yes |

zlib stays. The guess that its CRC32 matters was wrong. libdeflate could serve only members that fit in one load, which hold few of a night's bytes. ISA-L would save 1.7 CPU s/GB, or about 3.4 s of 500 GB on 250 cores, but must be built from source with an assembler. zlib-ng is not packaged.

## Release 1.1

### Problem

Release 1.0 refused `.gz` and `.zst` files. Everything after the listing addresses records by index: splits, samples, digests, the record count at the commit, reruns. A compressed file has no known record count and no random access.

The target was 500 GB in 4,000 zstd files on 250 cores in 43 s. There, one decompression pass costs about 2 s and one read of the compressed bytes about 4 s, so a separate pass would take 10 to 14% of the time.

### The size of a file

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

#### Wrong statements

`cat a.zst b.zst` is valid, and its first header covers only `a`. The measurement decompresses 384 KiB anyway, for the signature check, and distrusts a size whose ratio is far below that of this head. That finds most concatenations, but not a small frame appended to a large one.

The first version then discarded the plan, measured everything and started again. This was a wrong guess: with such a file in the chaos datasets, the checker reported that a job went from `map` back to `plan`, which the guarantees rule out. All maps of such a file read it from its start, so only its last split depends on the size, and that one has failed. Now the stage measures only files of this kind, that split takes the further records, later split ends shift, and the plan hash and all recorded runs stay. A wrong seek table still discards the plan, since finished runs may have started at wrong offsets.

### One large file

| Option | Result |
|---|---|
| Each map skips to its split | Quadratic: 2,000 splits would be 1,000 passes. |
| Checkpoints with the 32 KiB window | Works for gzip only. libzstd cannot restore a decoder within a frame. |
| Copy the file to staging in seekable form | Spreads the work best, but adds durable files that can be lost, a write of the whole input, and serial compression. Not built. |
| One map for the file | One pass, but one thread sorts it all, into one worker's scratch. |
| At most four maps between two entry points | Chosen: at most 2.5 passes at any size. Maps merge in several levels if their split needs it. |

Frame ends are entry points, whether a seek table or the counting pass found them, so `bgzip`, `pzstd` and seekable files divide freely. A job keeps at most 131,072 of them. The planner's tests count the decompressed bytes of maps and samples for 500 GB on 125 workers: below 1.01 passes for 4,000 files and for one seekable file, and below 2.6 for one frame.

A sample reads only near entry points, since skipping costs as much as reading. For a sorted file that is the worst sample, and rebalancing repairs it.

### Memory

The zstd context and window are placed in the task's memory. The measurement reports what each file needs, the planner subtracts the largest need from a map's sort memory, and it plans fewer, larger tasks if that would exceed half. The decoder checks the header itself, because the library skips the window when a whole frame happens to fit the buffers, which would make a refusal depend on buffer sizes.

A window that was too large at first failed only in the planner, after the 30 s that it waits for larger workers. The measurement now applies the limit of its own worker.

### Cost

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

### Not done

- gzip uses zlib, for both passes. libdeflate has no streaming interface, and Debian has no static ISA-L.
- `verify` reads each compressed input file with one task, even if it is seekable.
- A changed file still makes the repeated command start a new job. Shifting split ends as above would keep the other runs, but recorded runs, ranges and accepted files would have to be revoked too.
