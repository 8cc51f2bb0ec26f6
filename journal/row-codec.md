# Runs of text without their keys

## Problem

On 128 VMs, a night of 410 GB of CSV had 233 GB of runs, twice its gzip files ([bug 779](bug-779-text-runs-store-key-twice.md)).
A GB on the wire costs about 26 CPU s there, so the runs cost 15 CPU s for each GB of text, more than all work on
it. A row has a header, the normalized key, the record and a source, and only LZ4 could compress it.

## Options

The first four are the tester's estimates on other CSV; the last is measured on a sample of that night, where LZ4
gives 0.51.

| Encoding | Stored fraction of the text | Why not |
|---|---|---|
| Rows, LZ4 | 0.60 | |
| Rows, zstd 1 | 0.37 | See below |
| Records only, LZ4 | 0.40 | Every reader of a block needs the job's parser |
| Records only, zstd 1 | 0.24 | Both |
| **Padded fields in the [field codec](field-codec.md), and rules for the keys** | 0.19 | Chosen |

The plan was to add zstd first. It was not built, because of the holders. The sample of a gzip file is its start, so
most cuts lie inside blocks. With a byte-oriented codec, a holder decompresses a whole block for each search, and
compresses both edges of each slice again. zstd takes several times as long as LZ4 for both. The field codec slices
a block by copying bits, and decodes only the key's fields for a search.

## Design

A block's records are divided at a delimiter outside quotes, and each field is padded with zeros to its slot. The
field codec takes the result as records of fixed width. A rule for each field of the key names its slot, the bytes
around the value, its type and its order. Readers compute the key with the `KeyBuilder` of the parsers.

The delimiter, the widths and the rules are found by trial on a probe block, so the run layer knows no text format,
and each block describes itself. The encoder computes every key and compares it. A row with another key, a zero byte
or a longer field is stored verbatim, and a block with mostly such rows gets LZ4. A wrong rule therefore costs only
bytes. Block checksums, and the reducer's checks of order and content, are unchanged.

Runs that stay in the memory of one machine are not compressed, as before. Probing them took 1.5% of a job's CPU
time, and is skipped.

## Measurements

2 GB from `bench/text_formats.py`, 8 idle cores of an AMD EPYC, medians of four alternating runs. The third of this
text that is random hexadecimal digits limits the ratio. Scarce scratch makes the job compress as a cluster does.

| Input | Runs, before | After | Wall s with scarce scratch, before | After | With ample scratch, before | After |
|---|---|---|---|---|---|---|
| CSV | 0.77 | 0.46 | 2.76 | 2.60 | 2.25 | 2.35 |
| CSV, three key fields | 0.79 | 0.49 | | | 2.86 | 2.78 |
| JSON Lines | 0.47 | 0.25 | 2.29 | 2.21 | 2.01 | 1.99 |
| Lines | 0.63 | 0.46 | 2.14 | 2.00 | 1.75 | 1.73 |

The runs of a cell differ by up to 20%, so the times show only that the codec costs no more than LZ4.

1.1 GB of the night's CSV as gzip files, on 12 workers of 32 MiB in network namespaces of a busy machine. Each row
adds one change, and is one run. CPU time is that of the reduce phase.

| Change | Runs, MB | Sent, MB | Packets | CPU s |
|---|---|---|---|---|
| Release 2.0 | 662 | 624 | 39,400 | 13.3 |
| The codec, with [full segments](shuffle-packets.md) | 254 | 266 | 14,400 | 12.3 |
| A request has up to 16 windows instead of 5 | 260 | 246 | 12,100 | 11.0 |
| A search decodes the keys' fields once, instead of a row for each comparison | 254 | 242 | 11,000 | 11.8 |

The limit of 5 windows assumed keys of 1 KiB. The last change is within the noise of the CPU time; in the profile,
the field codec's share fell from 20% to 15%. Computing keys made `KeyBuilder::try_add_value` 8% of a job, so plain
integers now take a path without a loop, which the parsers share.

By calculation, the night's runs fall from 233 to about 85 GB, which saves 15 s of 250 cores on the VMs. Measured there, they fell from 225 to 70 GB, and the reduces from 77 to 39 s, with half as many ranges (one run each).

**No gain:** higher zstd levels for the output. Sorted CSV in frames of 256 KiB has a ratio of 8.2 at our level 1,
7.3 at level 3 and 8.0 at level 5.

## What stands in the way

- The reduce profile is flat: output compression 27%, the row codec and its keys 29%, merging 12%.
- Fields of varying length are aligned at their start, so a number of varying digits takes about 6 bits for each.
- Free text, records above 1 KiB and JSON with changing members keep LZ4 and their keys
  ([bug 710](bug-710-text-needs-more-scratch-than-documented.md)).
