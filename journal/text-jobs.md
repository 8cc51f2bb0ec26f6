# Jobs on lines, CSV, TSV and JSON Lines

## Problem

[Rows](variable-length-records.md) and [decoders](text-decoders.md) existed, but the job around them divided
sizes by `record_size` in some fifty places. Text needed every guarantee of fixed width without a second
scheduler, and one large CSV file had to use all workers.

## Decisions

**The request's record size is 1.** All arithmetic on bytes, which is most of it, then needed no change. Only true
counts got their own fields. A size of 0 would have made every missed place a crash instead of a wrong count, but
needed a branch in each of them.

**The header belongs to the job.** The coordinator reads it from the first file at the submission, and each map
compares its file's decoded names with it.

| Other option | Why not |
|---|---|
| The listing reads every head | One request for each file, in each of three listings |
| Each map logs its file's header | Up to 1 MiB for each split in the log |
| Reducers read the first file | It may be gone after the seal |

Since the header identifies the runs, a prepared job would have lost them to a late file that sorts first and
spells the header otherwise. So a submission keeps the spelling of the output's job. A test then showed that a
preparation without files blocked its own continuation; a stopped job with other columns is now replaced.

**A retry is another split.** A part that did not start where its predecessor ended is replaced by a split with
`record_start_offset`, as a halved split is. The log needs no new record, and a takeover no new state. The seal
checks the chain again by itself. The first plan, which logged all attempts of a part, is now only the decoders' test
harness.

A defect in an unproved part is a failure that holds the part's summary, not a result, so it is never logged. Once
the earlier parts prove its start, it becomes a bad file with the file's line number, and the file's other maps end.
An unclosed quote in a file of 20 GB is so refused after under a tenth of its maps.

Wrong guess: I expected at most three reads of a part, and a test counted 36 attempts for 8 parts. A restart forgot
the failures of unproved parts, which then failed again in each round. They are now kept.

Compressed text is not divided. A part must read past its end, whereas the proof of a seek table or of bgzip's sizes
rests on extents that end exactly.

**Runs end by the memory of their rows**, at twice `Split.run_record_count`. That depends only on the content, so a
rerun on another worker gives the same names. Short records give more runs, not spills. A record above 128 KiB is on
the heap while it is decoded, so the sorter first discards five times its size of the arena. Decompression
takes up to half of a map's memory, which limited records to 112 KB on the smallest worker. A map that meets a larger
one now starts again, with the decompression beside its share.

**The output index has no keys.** A block's checksum gets 8 more bytes: the count and the offset of its first record.
Entries keep one size, so their logging, staging and paging are those of fixed width. Keys of up to 1 KiB would have
taken up to 0.4% of the output, in the state log. A lookup reads about 20 blocks, as at fixed width.

**Rejected records travel in the map's result**, and the coordinator publishes them. That limits them to 64 MiB in a
job. Sorting them as rows after all keys has no limit, but needs a forced boundary, ranges without records, and line
numbers that a part does not know. The first S3 test found that cleanup deleted the file, since `list_file_urls`
lacked it.

**Samples are cut or padded to 64 bytes**, so that `KeySample` sorts them as before. Keys with a longer common prefix get
useless hints, which costs rounds of rebalancing.

**Duplicates.** A part does not know its records' indexes, so segments go by offset after the first 16 records. A model
that tested independently found three wrong results in the first version:

| Found | Fix |
|---|---|
| A copy with CR LF was sorted beside its original | The samples and a new `identity_checksum` hash records with LF. Only records with CR LF pay for a second hash. |
| `skip` dropped a file whose only difference was a rejected record | That checksum includes them |
| One stray quote made any number of valid lines one rejected record | A record whose wrong quotes join lines is never left out |

## Speed

`bench/text_formats.py --seed 7`: one file of 2 GB in tmpfs, 8 cores of an idle AMD EPYC, and 1 GiB in all. Each cell
has the medians of three alternating runs, as wall s / CPU s. The runs of a cell differ by up to 43%.

| Input | First version | Now | DuckDB 1.5.1 or GNU sort | Ratios |
|---|---|---|---|---|
| CSV, text and timestamp | 3.79 / 28.7 | 2.73 / 19.9 | 14.1 / 69.0 | 0.19 / 0.29 |
| CSV, text, float and timestamp | 4.69 / 35.0 | 3.27 / 22.2 | 14.1 / 71.9 | 0.23 / 0.31 |
| JSON Lines | 3.42 / 25.6 | 2.29 / 17.0 | 14.0 / 31.6 | 0.16 / 0.54 |
| Lines | 2.10 / 15.6 | 2.29 / 16.4 | 20.4 / 38.1 | 0.11 / 0.43 |

The goal was a third of the wall time and half of the CPU time. JSON Lines misses the second.

One file of 20.1 GB, from 20 seeds, took 23.3 / 182 as CSV and 26.2 / 203 as lines, in one run each. Both had 928 maps,
and kept 7.8 of the 8 cores busy. The other programs and JSON Lines are unmeasured at that size: the script's generator takes
minutes for it.

Two changes were measured by themselves, on a busy machine, in CPU seconds of three alternating runs:

| Change | CSV with three fields | Lines |
|---|---|---|
| `KeyBuilder` writes a key into one buffer, not byte by byte into a string; rows are prefetched (clang) | 41.5 to 33.2 | 18.6 to 18.0 |
| The second read hashes bytes without decoding them (g++) | 28.7 to 26.6, within the noise | 17.2 to 16.5, likewise |

Lines have gained nothing that the first table can show. Their profile is flat: the kernel has about 30%, `RowMerger`
11% and the records' hashes 7%.

## Not built

- A lost run of text costs its whole split, since text maps report no run starts.
- The simulator has no model of text. `tests/faults/test_text_faults.py` covers the faults with real processes.
