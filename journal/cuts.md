# Cuts that do not match the ranges

## Problem

Blocks end at the cuts of a sample, so that a holder sends a slice as it is stored. Two common
inputs defeat that. A gzip file can be sampled only at its head, while ids drift through the day.
A job that is prepared every hour writes nearly all its runs with other cuts than its last ones.
For each such slice the holder decoded about three blocks and encoded one. The design put that at
3 CPU s/GB, or 6 s of the 500 GB job.

## Method

4 GB of `depot-files` or `hourly-depot-files` on a tmpfs, 8 workers, zstd output, every output
verified. `--memory 64MiB --ranges 130` gives the shape that the planner's rules give 500 GB: slices
of about 80 KB, up to four windows in a range, and rebalancing from the key indexes. Figures are the
workers' CPU seconds per GB. `RANGESORT_FAULTS=coordinator.sample=eio` gives a job no useful cut.

## Result

Rebalancing and reduces on an idle 32-vCPU machine: median and worst of three alternating runs.

| Input | Runs | Before | After | Rounds | Stored / input |
|---|---|---|---|---|---|
| Raw, ordinary sample | 221 | 3.03, 3.09 | 3.01, 3.03 | 2 | 0.189 |
| Raw, no cuts | 221 | 4.13, 4.18 | 3.33, 3.47 | 4 to 6 | 0.180 |
| gzip | 382 to 390 | 3.56, 3.69 | 3.33, 3.36 | 7 to 10 | 0.205 |
| gzip, 24 preparations | 382 | 3.98, 4.22 | 3.45, 3.48 | 5 | 0.189 |

The last two rows also pay for having more runs. Maps did not change: 2.1 raw and 4.5 gzip. The
coordinator took 0.03 to 0.07 in these phases. Fetched bytes are 0.20 to 0.21 of the input with good,
poor or no cuts (one run each).

## What was built

A column payload is an array of fixed-width fields for each column, so it has random access.

| Change | Reduces, in excess of good cuts | Shape |
|---|---|---|
| The holder searches a block by decoding ten records, and slices it by copying bits | 1.0 to 0.5 | gzip, slices of 25 KB, one window |
| The same | 1.0 to 0.7 | gzip, slices of 40 KB, four windows |
| Also, the reducer decodes only a window's rows of a block, and the holder locates all inner cuts in one search | 1.4 to 0.5, both together | Raw without cuts, slices of 70 KB, three windows |

These are single runs, side by side on a loaded machine. A slice keeps a column's whole dictionary,
unless plain values are smaller. LZ4 blocks are still decoded whole and encoded again; that case
was not measured.

## What was not built

| Option | Evidence |
|---|---|
| Sample whole small streams, or refresh the cuts from finished runs | Perfect cuts would gain at most 0.3 for gzip, or 0.6 s of the job. Small files need not resemble large ones. |
| Keep old cuts and add new ones; finer cuts for a prepared job; bounds at the most shared cuts | At most 0.45. The final size and density are unknown at the first hour, so cuts must be about ten times finer than ranges, and small blocks compress badly. |
| Do not sample streams | Worse: 0.15 to 0.2 more than with cuts from the heads, in two runs. After 24 preparations it is about equal. |
| Blocks of 32 or 16 KiB, without cuts | Equal CPU time, and runs of 0.203 and 0.232 of the input instead of 0.181. |
| Send edge blocks whole, and trim them in the reducer | By calculation, 1.8 times the bytes on the network for slices of 80 KB. The holder must still search for the counts. |
| Delete the sample | It would cost raw input 0.3, and remove the sample stage, the maps' wait and the runs' cut index. But admission takes its compression ratio from the sample, and LZ4 blocks and hard disks were not measured. It is the next thing to try on a cluster. |

## Wrong guesses

- **The cost was 0.5 to 1.4 CPU s/GB, not 3.** The larger figure was not reproduced at slices of 25
  to 80 KB.
- **Good cuts were expected to shorten rebalancing.** `rebalance_benchmark`, changed to 5 billion
  records, 8,300 runs and 2,000 ranges, took 6 rounds with fair, biased or no hints, and 0.12, 0.17
  and 0.23 s of the coordinator's time.
- **The first measurement had one window in a range,** which hid the larger part of the cost: each
  inner cut read its block again, and the reducer decoded a block once for each window in it.
- **Ranges of 20,000 records are too small a model.** The key indexes are too sparse for them, so
  rebalancing read every block and took 0.7.
- **Runs without cuts are 13% smaller, but no fewer bytes are fetched,** because each slice repeats
  the dictionaries.
- **The block fuzzer computed its checksums for another address,** so no malformed payload reached a
  decoder. It now asserts that its block verifies.

With many ranges in progress, a holder's index cache may not hold their key index pages. A cache
of 100 KiB instead of 2.4 MiB cost 0.15 more, in one run.
