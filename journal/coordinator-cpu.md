# The coordinator's CPU time in the seal and the commit

## Problem

On VMs, 1,000 workers idled for 2.7 s of the coordinator's CPU time in the seal of a sync's second night, and for up to
0.8 s in each commit. The job had 2,000 files and 2,004 ranges.

To profile that on one machine, a temporary patch gave 2,000 files of 125 KB the samples of files of 250 MB: windows from
128 bytes, and 2^20 sketch entries. A night's source table then has 12.9 MB, against 14.6 MB on the VMs. Storage was POSIX,
with four workers, so the 15 MB of block checksums and the cost of S3 requests are not in these figures.

A claim spent nine tenths of its time in `match_sources`, which it calls for the sources and for the ranges of **each** of
up to 31 nearest nights. Each call made three passes over 3 to 6 million keys, and sorted the eighth that passed its
filter by chance.

## Changes

All figures are measured CPU time, on a loaded machine. Requests, messages and stored bytes are unchanged.

`match_sources` alone, with 1,700 random keys for each file, in milliseconds (the best of five):

| Version | 2,000 files among themselves | 2,000 against 2,000 earlier | 2,000 against 200 earlier | 1 against 2,000 earlier |
|---|---|---|---|---|
| Before | 131 to 144 | 383 to 390 | 151 | 15 to 17 |
| The first group only probes; three bits for each key; the key count is estimated | 117 | 234 | | 27 |
| And a prefetch before the probes | 92 to 116 | 179 to 201 | | 18 |
| And huge pages, plain writes on one thread, and the larger of two groups probes | 85 | 116 | 33 | 18 |

The coordinator in the second night, from one profile each:

| Step | Before | After | Change |
|---|---|---|---|
| The claim | 0.58 s | 0.29 s | Matching |
| Duplicates among the night's files | 0.21 s | 0.08 s | Matching |
| Packing the digests, three times | 0.16 s | 0.09 s | One buffer for a thread's blocks, and moved digests |
| Building the commit's files | 0.11 s | 0.09 s | That buffer, and no copy of each digest |

The whole process, user and system, in one run of ten nights each:

| Night | 1 | 2 | 5 | 10 |
|---|---|---|---|---|
| Before | 1.8 s | 2.5 s | 4.0 s | 7.3 s |
| After | 1.6 s | 1.9 s | 2.4 s | 4.3 s |

Each earlier night cost about 0.6 s, and costs about 0.3 s now. Wall time was not measured, and may gain less: two groups of 2,000 sources
had two threads, and have one now.

## Wrong guesses

- Fewer passes alone gained a tenth in the claim. Cache and TLB misses and the atomic writes cost as much as the passes.
- Rebalancing takes only 0.02 s of the rebalancer's time with a fair sample (`rebalance_benchmark` with 8,300 runs, 1,000
  holders and 2,004 ranges). Its rounds wait for the network. That benchmark aborted, since its formula could not rank a
  shortened cut; it is repaired.
- The input list has no document tree, and takes 0.05 s. The client takes 0.1 to 0.3 s in all.

## What stands in the way

- The claim still grows with each of 31 nights. An index of the new files' keys, built once, would leave one pass over
  each table instead of three passes, for 12 to 24 MB. `CandidateFilter` cannot stand in for it: among 3 million keys of
  32 bits, most sources share one by chance.
- A commit of a dataset parses its manifest three times, for 0.03 s each.
- Each output operation copies the job on the event loop: 0.04 s in the commit, and more with its block checksums.
- [Bug 783](bug-783-scheduler-event-blocks-coordinator.md) was not attempted.
