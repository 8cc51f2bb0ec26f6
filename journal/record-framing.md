# Detecting input that is not records

## Problem

Release 1.0 checked only that a file's size is a multiple of the record size. Of the files in another format, 1 in 100 passes that by chance, and so does any file of 100 n lines with a wrong line length. Their garbage was published and verified.

## Where to check

| Option | Cost | Finds |
|---|---|---|
| Read the start of each file at the listing | One request a file, on the coordinator | Formats, but no short line in the middle |
| Only in the maps | No request | Everything, but a wrong `--record-size` leaves a failed job |
| In the maps, and 16 files at the listing | One round of requests | Chosen |

A map checks each block of 64 KiB just after its checksum, while it is in the cache. For lines this is one `memchr` for each record, which also finds two short lines that add up to a record. Binary input is classified once for each extent and then not examined.

## What counts as text

A rule that classifies each block was rejected on paper: records of text with a 4-byte binary time, in time order, have LF in that field for 65,536 seconds on end, and long stretches without a control character. So the start of the file decides for all of it, and a split in the middle reads that start only if its own bytes resemble lines.

Every split after a short line is misaligned too, and any of them can fail first. Such a split bisects the file for the start of the misalignment, so that the error has the offset of the short line.

The bisection was later removed, because a job now maps all splits before it fails. I expected the first failure to be that of the first split, but splits are ordered by size, and a test showed the wrong offset. The seal now chooses by offset.

## Signatures

`PAR1` is a plausible start of a parcel id, and three random bytes are gzip's signature once in 17 million files. So each signature is confirmed: by decoding for gzip and zstd, by a header checksum or the trailer for the others. None of 52,000 random files with a planted signature is refused (`file_signature_test.cc`). Files from `gzip`, `zstd`, `pzstd`, `lz4`, `bzip2`, `xz` and pyarrow (Parquet, ORC, Arrow) are, also when padded to whole records.

The first zstd check used the streaming decoder, which allocates the window that the header states: the fuzzer found a 9-byte file that asks for 2 GiB. The block-level interface needs no window.

## Headers

A pinned file's size and offsets start after its header, and only the read adds it, so planning, digests and verification have no case for it. A decompressed file can present its records the same way. The price is one more small read for each file with a header, for a signature that the header would hide.
