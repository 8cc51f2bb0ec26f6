# Reading and verifying text outputs

## Problem

`read`, `verify` and datasets took a record's offset for its index times the record size. A text range has blocks of 256 KiB that ignore records, and an index with each block's first record but no keys.

## Decisions

**One search for both formats.** Selections and shards work on record indexes, as before. Only a `SearchBlock` differs: for text it decodes the keys of the records that start in a block. The bounds are then converted to bytes. An entry is unchecked until its block is read, so a search reads the block whose entry it trusts, and compares the number of its records with the next entry.

**A chunk ends at a record.** Passing blocks on as they are would read each byte once, but a failed read would end within a record, and a merge would decode on one thread. So a chunk ends at the first record of a block, which the next chunk reads again: 1/16 more at 4 MiB. Its thread also makes the rows for the merge.

**`verify` divides ranges by their index,** compressed ones too, and checks each entry against the decoded records. It divides raw input at guessed starts, as maps do. A file whose parts do not join is read again by one task, which is simpler than rounds of retries and gives line numbers.

**A copy with other line ends is no alias in a dataset.** A job takes it for equal. But a rebuild may read an alias in place of its source, and its output must have the recorded checksum, so it would fail for ever. Such a copy is pending instead, whatever `--allow-overlap` says. Only withdrawn content, which no rebuild reads, takes it as an alias.

**Datasets refuse `--max-bad-records`.** A vacuum would delete the rejected records with a superseded output, and nothing would be pending for them.

**`-` goes through files.** Maps may read their input twice, and ranges finish in any order. Sorting while the input arrives was not tried.

## Measurements

1.95 GB of CSV (`bench/text_formats.py`), a text and a timestamp field, in memory, to `/dev/null`. 8 cores of a busy machine, clang, 3 or 4 runs.

| Command | Wall s | CPU s | Beside it |
|---|---|---|---|
| `read`, raw | 0.12-0.19 | 0.6 | `cat`: 0.34 s |
| `read`, zstd, 48 MiB ahead | 0.68-0.81 | 3.7 | `zstd -d`: 3.6 CPU s, so 0.45 s on 8 cores |
| `read`, zstd, 128 MiB ahead | 0.53-0.58 | 3.7 | Peak RSS 181 MB, from 79 MB |
| `read` of two outputs | 1.0-1.15 | 6.3 | |
| `read --key`, `--shard 3/64` | 0.012-0.015 | | |
| `verify --output-only`, raw | 0.56-0.70 | 4.3 | |
| `verify --output-only`, zstd | 1.07-1.26 | 7.4 | |
| `verify`, raw | 1.08-1.49 | 8.8 | |

The zstd read was furthest from its limit: 12 chunks, consumed in order, kept 5 cores busy. The larger read-ahead made raw reads 20% slower and did nothing for merges, so only compressed text has it. In `verify` and merges, the decoder that maps use now takes most of the time. Fixed-width reads (raw, zstd, merged, sharded; 2 GB) took the same time as before, within the noise.

## Open

- `read --memory` does not count a record above the chunk size.
- `read` converts no text format to another.
