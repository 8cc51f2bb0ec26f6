# Records of variable length

## Problem

Lines, CSV and JSON Lines need one sort, one shuffle and one merge with the fixed-width path, which
computed every address as `index * record_size`. The limits: a record of 16 MiB on a worker of
256 MiB, a key as long as its record, 1 KiB of a key in a cut, ranges balanced by bytes, and at most
2% more instructions for fixed-width records.

This entry is about the core, from rows to range files.

## Design

| Part | File | Rule |
|---|---|---|
| Row | `sort/row.h` | 8 bytes of header, the normalized key, and the opaque record. A key that is the start of its record is stored once, as for whole lines. Checksums cover the record. |
| Unit | `sort/record_format.h` | A run is a sequence of units: fixed-width records, or the bytes of rows. A row's ordinal is its byte offset. |
| Sort | `sort/row_sorter.cc` | The record sorter sorts handles of 27 key bytes, a length and an offset. Ties are sorted again after their shared prefix. 52 bytes for each row. |
| Merge | `sort/loser_tree.h` | One template, with a key coder for each format |
| Blocks | `run/block_codec.h` | Whole rows, or a part of one row above 64 KiB. The header counts the earlier parts, so a search finds the row's key with one more read. |
| Key index | `run/key_index.h` | The truncated key at every stride-th byte |
| Ranks | `partition/rebalancer.h` | Each byte counts as a record with the key of its row |
| Long keys | `worker/row_batch_writer.h` | Windows among keys that agree in 1 KiB are merged through scratch |
| Typed keys | `sort/typed_key.h` | A marker for nulls, then a prefix-free value |

With `m` the largest row and `limit` the balance limit in row bytes:

- A window fits its capacity, which must be at least `2 m`.
- A range is within `limit` if `m` is at most half of the slack, which is 5% of the mean. Otherwise it
  exceeds `limit` by less than `m`. Keys that agree in 1 KiB do not count.
- No range is empty. There are fewer ranges than planned only if `m` exceeds that size or a key has 1 KiB.
- A task handles rows up to `get_max_row_bytes`: 27 MiB in the slot of a worker with 256 MiB and one
  thread. A record of 16 MiB with an equally long separate key needs a slot of 110 MiB.

## Options

**Ordinals.** The first plan kept row ordinals, and put a count and a size side by side in every slice
header, block boundary and window. Byte offsets order rows equally well, and need one number. With them
`src/fetch` changed in two comments only, the state keeps its meaning, and fixed-width run files keep
their version. A window of rows therefore has no record count. Runs and range files have both.

**Cuts within rows.** If samples were row starts, a target rank inside a long row would have no cut
within its tolerance, and the search would need a second rule to end. Instead a cut may divide a row
while rebalancing, and a fetch moves it to the row's end. A cut lies in at most one row of one run, so
this adds `m` to the error once, not once for each run as I had expected. Both halves are needed: when
holders rounded cuts in every count, the pipeline test did not end within 200 s. The price is one more
round, only for ranges that may be smaller than `m`, which drops those without the start of a row.

**Long rows.** Blocks of 16 MiB would have enlarged every receive, send and cache buffer. Parts of 64 KiB
changed none. Blocks have no offset array: only cut searches need offsets, and they walk one block.

**Keys that agree in 1 KiB.** They share a range, but may exceed any memory, and no cut can follow their
order. Refusing them would fail valid input, such as lines with a long common preamble. Cuts by run and
ordinal still divide them into sorted pieces, so the reducer stores those windows as chunks and merges
them. That costs one more pass, on one worker, whose scratch must hold the group.

**Codes in the merge.** Eight bits number 253 columns of 6 bytes and a length. The last code stands for the
rest of any key, and is decided by comparing. The alternative, 24 bits for columns of 4 bytes, would tie
more often on ordinary keys; it was not measured. A refill of a chunk overwrites the base of the next
code, so the tree is rebuilt: at most 128 comparisons for a block, instead of a second buffer of `m` for
each chunk.

**Bounded segments.** S3 needs a part's length first, and the size of a window's records is known only
after its merge. `append_bounded_records` copies parts of 128 KiB into the upload buffer, so nothing is
merged twice, but each request has the size of that buffer. Fixed-width records keep exact segments.

**Typed keys.** Integers and decimals share one encoding of sign, exponent and digit pairs, which is exact
at any length and compares `1.50` and `15e-1` as equal. Instants are scanned by position and validated by
`std::chrono`, since a leap second must stay between its neighbours and `absl::ParseTime` accepts words
such as `infinite-future`. Floats use `absl::SimpleAtod`.

## Numbers

Instructions by callgrind, `g++ 12 -O3`, of `bench/micro/sort_benchmark.cc` with a slot of 16 MiB (135,591
records), and of a driver that writes and reads that run. No wall time was measured.

| Fixed width, change from 1.3 | scan-events | uniform | hot-parcel |
|---|---|---|---|
| Sort, checksum, batch merge | 0.00% | 0.00% | 0.00% |
| Tree of 100 slices | -1.29% | -0.76% | -1.37% |
| Tree of 4,000 slices | -0.67% | -0.33% | -0.85% |
| Sort and write a run | +0.06% | +0.03% | +0.07% |
| Decode a run | +0.07% | +0.03% | +0.07% |
| Locate 200 cuts | +1.2% | +1.3% | +1.2% |

The first template cost the tree 0.6 to 1.9%, because `replace_winner` looked up the input again after
the copy. Passing the input removed that.

| The same records as rows | scan-events | uniform | hot-parcel |
|---|---|---|---|
| Sort, for each record: fixed, rows | 287, 489 | 153, 350 | 319, 685 |
| Merge of 100 slices, rows over fixed | 1.43 | 1.50 | 1.21 |

Range files of 300 MB of `zipf` equal those of release 1.3, raw and with zstd. Of nine planted faults in
the new code, the tests missed one, the room for a divided row in the balance limit, which now has its own.

## A limit of the balance

Ranks count row bytes, which are what reducers fetch and hold. Range files hold only records. Where the
ratio of the two depends on the key, files differ by more than ranges do. If half of the input is in lines
of 20 bytes and half in lines of 3,000, with disjoint keys, the files of long lines have 1.2 times the mean
size before any slack. The manual therefore states the limit in row bytes. The alternative was a second key
index by record bytes, with windows from the first.

## What remains

[Text jobs](text-jobs.md) connects this core to commands. `float`, `packed` and `zoned` keys at fixed width are not
built: a layout's key is a permutation of bytes with masks, which cannot express them. Such records could be
sorted as rows with a computed key.
