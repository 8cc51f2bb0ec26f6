# Checking every byte that a reader returns

**Problem.** Release 1.0 had one checksum per range file: a sum over its records, checked only at
the end of a whole read. Three experiments each ended with exit status 0: a flipped bit gave a wrong
record to a lookup; a file with exchanged halves gave 200,008 records for 200,000 over all shards;
and a changed `last_key` in the manifest gave 0 of a parcel's 17 records. Range files must stay raw
records, so the checksums cannot be inside them.

## What to hash

Times are for a 128 KiB batch of sorted scan events in the cache, best of 7, on a shared machine.

| Option | Reducer, s/GB | Python reader | Verdict |
|---|---|---|---|
| Weight the record hashes that the reducer computes anyway by position | About 0 | One call per record, estimated at 1 s/GB | Would take the whole budget of `read_batches` |
| CRC-32 of each block | Not timed | `zlib.crc32` | 32 bits for 150 million blocks, and slower in Python |
| XXH3 of each block, with AVX2 | 0.019 | 0.06 s/GB | Chosen |
| The same with AVX-512 | 0.022 | | No gain |

The first version added the block hash as a third pass. I expected 0.5% from the figure above. In a
20 GB sort in tmpfs (4 workers of 2 threads, 6 alternating runs), merge time rose from 13.1 to 14.3 s
of about 75 CPU s, and the job's median from 6.37 to 6.66 s, with overlapping ranges. That was too
close to the limit of 2%, so the order check and the record checksum now share one loop:

| Passes over a batch | s/GB |
|---|---|
| Order check; record checksum | 0.092 + 0.078 |
| Both in one loop | 0.140 |
| Order check without branches, one pass per key word | 0.071, but more passes for long keys; not used |

The same sort was then timed against a build of the same commit with 1.0's two passes and no block
checksums, in 8 alternating runs:

| | Without | With | Difference of medians; of means |
|---|---|---|---|
| Wall s, median (range) | 6.28 (5.93 to 6.49) | 6.29 (6.14 to 6.64) | 0.2%; 1.5% |
| CPU s | 73.8 (70.3 to 75.7) | 73.9 (72.4 to 77.0) | 0.1%; 1.3% |
| Merge activity, s | 12.8 | 13.2 | |

So the shared loop recovered about two thirds of the cost, not all of it as the table above predicts.

A block's stored checksum is its hash plus its index plus a digest of the whole file. Without the
digest, the range and checksum files of another output would match each other. The order-independent
file checksum cannot serve instead: the same records sorted by another key have the same one. The
digest is a sum of per-block terms, so `verify` can divide a file among tasks.

Blocks have 256 KiB. At 64 KiB, 40 TB would have 5 GB of checksums; at 1 MiB, a lookup in one 20 GB
file would read about 20 MB.

## From the reducer to the published file

| Option | Why not alone |
|---|---|
| In the manifest | 1.2 GB at 40 TB |
| One published file per range | Doubles the PUTs and the files |
| In the task result, and so in the log | 1.2 GB in the coordinator's memory and in each snapshot |
| The coordinator packs them as they arrive | A range could be accepted only once its pack is durable, which needs new states in the scheduler |
| The commit computes them | Rereads the output |

The choice combines two. A range's checksums are logged if they fit in its share of 16 MiB per job,
which covers 500 GB, so such a job makes one extra PUT. Otherwise the reducer stages a file, and the
range is then large enough for that PUT not to matter. Either survives a takeover. The commit checks
the staged files against the logged digests and recomputes a range whose file is damaged. The
publisher then concatenates at most 32 MiB at a time. It reads the staged checksums twice, 2.4 GB at
40 TB; that was not timed. A reducer holds 8 bytes per block outside `--memory`, and a few copies of
them at the end: 5 MB each for a range of 160 GB.

## The manifest

Its checksum covers the file's bytes, not a canonical form, so it also covers members that a reader
does not know. The cost is that `jq` cannot reformat a manifest. A manifest without a checksum must
be accepted for 1.0's outputs, so removing the new members could have turned the checks off. Only
`program_version` 1.0.0 is therefore exempt, and such an output gives a warning.

The parser used to build the whole document: 30 MB of `[` needed over 2 GiB. It now converts long
arrays one element at a time, and limits depth, token size and retained values.
