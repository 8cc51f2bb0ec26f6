# The source column makes a correction a log entry

## Problem

A correction sorted its whole night again, and was refused once the night's other input was archived. The old bytes are overwritten, so nothing said which of an output's records they were.

## Options

Only the chosen ones were built. Figures that are not under Results are calculated.

| To find the old records | Verdict |
|---|---|
| Keep the old bytes, and subtract them in each read | It needs a second copy of all input, and a merge in every reader. |
| One output for each file | A read would merge 50,000 outputs. |
| **Store each record's source index** | Chosen. A retraction is an index and the source's known totals. |

| Where | Requests for each range | Verdict |
|---|---|---|
| A wider record | None | It breaks the raw format, `cat` and earlier readers, and every read pays. |
| Skippable frames in the range | None | Raw ranges have no frames, so it is a second design. Every read fetches them. |
| After the range's records | None | Raw ranges again; and the reducer holds the column until the end. |
| In the state log, like block checksums | None | 800 GB a night at 40 TB |
| **One object beside each range** | 1 PUT; 1 GET to read it back | Chosen. One code path for all formats, and reads without retractions never open it. 40,000 ranges cost $0.22 at S3's list price. |

| Encoding | Bits a record | Verdict |
|---|---|---|
| 32 bits | 32 | 40% of the zstd output's size |
| **Packed to the source count** | 7 at 100 files, 16 at 50,000 | Chosen. A record's position gives its offset, so a seek needs no index. |
| Entropy coding | At least log2 of the count for equal files | Neighbouring scans of a parcel are from different depots. It gains only on skewed sizes, and needs an index. |
| Predicted from the record, such as its depot | Near 0 at best | It depends on the schema. This is the gain that is left. |

In a run, a block has offsets from the run's first source only if the run has several files: 1 byte a record up to 256 files, and otherwise 2. One run for each file would multiply the slices of a night of small files. Rows of text carry the index in their header.

## Proof

The claim has each source's checksum, so it gives the sum of checksum times index. Reducers add each record's hash times its index, and the renewal compares both before the publication. One wrong index changes the sum by a multiple of that record's hash. Only errors that cancel exactly escape, which takes identical records. Per-source totals from each range would catch those too, at 800 KB for each range of 50,000 sources. `verify` also recomputes the count and checksum of the retracted records.

A block's checksum includes the range's seed and the block's position, so a swapped or stale file fails like a corrupt one.

## Earlier readers

Published files never change, so nothing can stop `cat`, or release 1.3 when it is given the old output's name. A rebuild has the same gap until its `vacuum`. Even a withdrawal publishes a revision, empty if necessary, with `format_version` 3: a 1.3 glob that includes it exits with 2. `ranges` refuses the output. Giving all of a dataset's outputs version 3 would close the gap for 1.3, and stop it on every night that is never corrected.

## The log

`log_model_test.cc` applies every interleaving of corrections, withdrawals, a rebuild, a compaction, expiry and vacuum to `apply_entry`: 3,991 and 5,776 states. The simulator was not extended. A claim may name a source of another partition, which closed [bug 230](bug-230-correction-in-two-versions.md).

## Results

20 GB of depot files, gzip to zstd, MinIO, 32 idle cores, no fault. `bench/main_job.py --dataset --corrections rebuild --corrections retract`, medians of two alternating series:

| Files | Without the column | With it | Column, of the input | Of the output | Shuffle |
|---|---|---|---|---|---|
| About 100 | 4.81 s, 4.89 s | 4.96 s, 4.89 s | 0.88% | 9% | +0.3% |
| 50,000 | 18.36 s, 16.26 s | 19.16 s, 16.02 s | 2.00% | 21% | +6.5% |

The series give +3.1% and 0.0%, and +4.4% and -1.5%: about 1.5% in both cases, and within the noise. The host was busy during the first series of 50,000 files.

`bench/corrections.py`, one run, a file of 0.99% with the rest archived: the night took 122.5 CPU seconds, the correction 3.24 (2.7%) and the withdrawal 0.35 (0.3%). At 2 GB, fixed costs make the correction 9.6%.

## Wrong guess

The first version cost 8% at 4 GB, with 1.5% more CPU in the workers. Not the bytes, but requests in sequence: the column's PUT after the range's, and in the read-back a HEAD and a GET for each 128,000 records. Both now run beside the range's, with one GET.
