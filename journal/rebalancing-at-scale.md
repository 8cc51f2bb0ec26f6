# Rebalancing 400 billion records

## Problem

At 40 TB (17,752 runs, 16,000 ranges, 250 holders), rangesort 1.1 rebalanced for 95 s in six rounds.
The exact rank of a cut that is no hint needs one block of every run. A run has 34,400 blocks, so a
round with a few cuts for each range reads all runs. Runs that were written hours apart also have
different hints, so no choice of hints avoids that.

## Options

| Option | Numbers | Verdict |
|---|---|---|
| 16 hints for each range, so that one is always near (1.1) | Runs twice as large (98 MB against 52); no help if the sample is biased | Removed |
| The first key of every block, with certain bounds | The bounds of 17,752 runs add up to a block each: 46% of a range | Useless for 10% |
| One round: holders merge their samples and send every t-th | For the error bound below, 24 million keys at the coordinator; small jobs would lose exact counts and free hints | Calculated only |
| Reducers choose their own windows | Removes only the cuts inside ranges; a large job has none | Not built |
| Reducers report counts, and oversized ranges are cut again | Needs revocation of accepted neighbours | Not built |
| The existing search, on every stride-th record of each run | Below | Chosen |

Each run stores the keys of the ordinals that equal its seed modulo a power of two. These sets are
nested, so every run and every copy gives the same answer for one stride, from its index or from its
blocks. The search is then exact in that subset, and its proof of termination carries over. Only the
limits shrink. A run's count of an interval errs by less than a stride and without bias, so
Hoeffding's inequality bounds the sum by 3.8 sqrt(runs) strides, except with probability 1e-12. That
is 1% of a range at full size. A reducer that met a larger error would fail the job.

Estimates would have weakened the rule that a parcel is divided only if keeping it whole breaks the
limit. So a boundary for which the error decides is counted exactly, at three cuts. Only the moves
of other boundaries that make room remain estimates.

## One holder's work

One real run of 22.5 million records, in memory; a query with 48,000 cuts; one measurement each.

| Records | Stored MB | From blocks: CPU ms, part of the file read | From the index (stride 512) |
|---|---|---|---|
| `counter-ids` | 52 | 414, 87% | 0.8, 0.48% |
| `scan-events` | 391 | 361, 90% | 0.8, 0.10% |

For 71 runs, a round takes 29 CPU seconds before and 0.06 after. The indexes stay in the page cache.

## The coordinator's work

A cut costs 250 copies, and a sample one, so bytes sent matter more than rounds. Cuts are front
coded, which gives 14 bytes each instead of about 34. `rebalance_benchmark` has the full counts, with
keys from a formula; rounds include the one that chooses the stride.

| Hints | Rounds | Sent, received MB | CPU s | Longest call s | Largest range | Boundaries at hints |
|---|---|---|---|---|---|---|
| Fair sample | 6 | 69, 14 | 0.08 | 0.05 | 1.090 | 94% |
| A tenth of the order | 8 | 270, 95 | 0.84 | 0.17 | 1.090 | 10% |
| None | 8 | 250, 98 | 1.08 | 0.18 | 1.086 | 0 |

At the VMs' 160 MB/s, that suggests 3 to 5 s. It has not been measured on them.

## Bytes read from disk

1 GB on four workers. The runs were evicted from the page cache before the first query, and the
figure is the workers' `read_bytes` until the first reduce, over the runs' size. One run each, with
the real sample / with all sampled keys equal. 1.1 also opened each run with a read of 2 MiB.

| Distribution | 1.1, 256 MiB | Now, 256 MiB | Now, 16 MiB |
|---|---|---|---|
| `scan-events` | 28 / 100% | 1.7 / 1.7% | 4.1 / 22% |
| `zipf` | 16 / 100% | 1.9 / 1.9% | 17 / 21% |
| `clustered` | 6.6 / 100% | 1.8 / 1.8% | 4.8 / 4.4% |
| `hot-key` | 100 / 100% | 2.4 / 2.4% | 22 / 30% |
| `counter-ids` | 100 / 100% | 5.2 / 4.6% | 16 / 16% |
| `single-key` | | 7.0 / 7.0% | |
| `hot-parcel`, `long-prefix` | | 2.3 to 2.7% | |
| Eleven others | | 0.3 to 1.9% | |

The target of 2% is missed where a stored run is below about 2 MB, because the trailer's pages take
about 30 KB. At 16 MiB, exact counts of a few cuts also load 2 MiB around them, which is a whole run.

Two guesses were wrong. An index of 1% of the stored bytes was too sparse for workers of 16 MiB,
which fell back to blocks and read the runs up to four times; at least 1,024 keys fixed that. A
least stride of 32 did the same to records of 4 KiB (47 / 100%, now 0.4%).

## Why reducers spent half of their time in fetches

The same run, cut into its 16,000 slices; CPU microseconds for each, without a socket.

| Hints for each range | Slice bytes | Holder: bounds at hints, elsewhere | Reducer |
|---|---|---|---|
| 15, as in 1.1 | 5,700 | 5, 18 | 30 |
| 1 | 3,200 | 3, 57 | 26 |
| None | 3,160 | 40 | 19 |

Nearly half of the 1.7 TB were headers of blocks of 94 records. Decoding all 40 TB also counts as
fetch time: 0.5 s of a fetch of 9 s. The 250 requests add 0.7 s of CPU. The rest is unexplained by
CPU. Likely causes are 12 round trips in sequence, since 8 MiB in flight are 20 requests, and the
two waits of all reducers for rerun maps. Bounds between hints cost 14 s of 1,000 cores in all.

## Queries as tasks

Queries had their own retry and lag rules, and one EIO lost every run of the holder. They now use
`TaskSet`, pinned to the holder. A backup costs maps, so a late query must also exceed a map's
duration. At first, the holders that replaced a late one were blamed too: with all disks stalled, 6
maps reran instead of 2. Now a second holder is blamed only after some holder has delivered.

## Parcels under estimates

The property test had been relaxed for estimates to the rule for one boundary. With 1.1's rule again
(no valid partition keeps all values of that size whole), three of its eleven distributions failed.

| Option | Verdict |
|---|---|
| Test against the limit less the error | Rejected: weaker than 1.1 |
| Search again exactly whenever a value that may fit is divided | By calculation, Zipf at 16,000 ranges always has about 12 values within the error of the limit, so it would always read the runs |
| An exact search in a window of ranges that doubles | Not built: a second search |
| Count the two edges of values near the limit; search exactly if one that fits is still divided, up to 1,000 ranges | Chosen. 100 further seeds of each distribution pass. |

Above 1,000 ranges, only hundreds of large values can exhaust the slack, which is the documented exception.

## Reads of at most 2%

`bench/rebalance_reads.py`: 2 GB, a cgroup of 32 MiB above each `--memory`, and runs evicted before
the first query. One run each; the figure is the part of the runs that was read.

| Change | 256 MiB, worst | 16 MiB: `scan-events`, `long-prefix`, `zipf`, `uniform` |
|---|---|---|
| Before, on five distributions | 4.4% | 8.5%, not run, 56%, not run |
| A run whose trailer exceeds 1.5% leaves its key index in the index cache; few exact cuts load only their blocks | 0.95% | 4.1, 8.4, 10.3, 1.45% |
| That cache has at least 4 MiB | 0.95% | 4.1, 8.1, 9.6, 0% |
| Boundaries near the edge of a large value move until the estimates decide | 0.95% | 0, 0, 0, 0% |

- **A wrong guess:** that the cache was too small for `scan-events`. Its 4% were one exact round, for a
  boundary near the edge of a parcel of two ranges. That opens every run of 1.1 MB.
- The last change costs 3 to 11 more rounds at 16 MiB. At a value's end, moving the boundary itself
  failed, because a placement moves only later boundaries readily. Its predecessor moves instead.
- The worst case is `uniform`, whose index of 1% is read from disk. With the read cache's later
  changes it read 1.57%, and every other case at most 0.35%. Seven distributions with useless hints gave the same.
- The cut index is now read by the first fetch of such a run, which needed it anyway.
- Limits: beyond about 400 MB on a worker of 16 MiB, indexes of 3 to 5% are read from disk. So are
  those of a restarted worker. A value within the error of the limit still costs an exact round.
  Large indexes are read in each round, so they need page cache: 0.1% of the runs at 40 TB.

## Limits of the balance

As of release 2.0; from `docs/formats.md`.

No range exceeds 1.1 times the mean, for any keys, given at least 10,000 records per range. With fewer, a range exceeds the mean by at most 1,000 records and at most twofold. These limits rest on estimates, each of which is wrong with a probability below 10⁻¹². That could fail a job or enlarge a range, but not change the records. A merge balances its input's records, including retracted ones.

A boundary divides a value of the first key field only if moving it would break that limit or empty a range. Hundreds of values of half a range each can cause more divisions than the minimum.
