# Disk probes in the mean scratch read, and ranges of one batch

## Problem

The larger read cache ([read-cache-size.md](read-cache-size.md)) left the mean scratch read on 96 VMs at
112 KiB, while `bench/sweep.py` showed 1.6 MiB. No VMs were available to find out why.

## Real holders on one machine

`bench/holder_reads.py` runs a real job: four holders of 256 MiB, 2,000 ranges, and 500 reducers that sleep
for their uploads and for their requests to other holders. 8 GB of depot files give each holder about 19 runs
of 19 MB. Unlike on VMs, a range is one window and the connections are Unix sockets. All figures here are
counts from single runs on a loaded machine, and every output of that benchmark was verified.

It reproduced the small mean at once: 374 KiB with all runs evicted. But a log of every read in `CachedFile`
had 813 reads of 1.7 MiB, where the disk counted 3,853. The others arrived at a constant 63 a second, even
before the job had a run.

**They are the disk probes.** Each worker reads 4 KiB a second with `O_DIRECT`
([failure-policy.md](failure-policy.md)). Release 1.1 has no probe, and `sweep_benchmark` has no worker. The
benchmark divided the bytes of the whole job by all reads of the workers' cgroup.

It now subtracts the reads of each worker's `maintenance` thread. The probes stay: a majority of all workers
shows that a stall is general, so those without runs must probe too. Eight of them take 5% of a hard disk's reads.

| Records | Eviction | Reads of runs | Mean read, KiB | Read / stored | Peak RSS, MiB |
|---|---|---|---|---|---|
| Depot files | All runs, before rebalancing | 965 | 1,483 | 1.00 | 275 |
| | Page cache capped at a fifth; 300 reads a second for four holders | 714 | 1,673 | 0.84 | 272 |
| | Random parts of 64 KiB, all the time | 474 | 1,264 | 0.42 | 222 |
| Incompressible, 4,000 ranges | That cap | 3,355 | 2,033 | 0.87 | 274 |
| | Random parts of 4 KiB | 3,490 | 1,992 | 0.89 | 273 |

The first row also had 3,234 probes; with them its mean is 344 KiB.

| Wrong guess | Finding |
|---|---|
| The read that `RWF_NOWAIT` starts finishes in time, so an evicted run looks cached | 2 of 2,048 tests |
| A partly evicted run is read in small buffered reads | Its first miss moves it to the read cache. Holders made 6 to 8 such reads each. |
| Footers, indexes and rebalancing | About two small reads for each run, which the first row includes |

## What remains unexplained on VMs

The run on 96 VMs made 161,000 reads, of which 84,000 were probes, by calculation. That raises its mean to only
231 KiB. It read 18.5 GB, about a quarter of the runs. Two causes would fit, and neither is confirmed.

- **No huge pages.** The kernel then divides a read of 2 MiB into four adjacent requests: `sweep_benchmark` gets
  492 KiB with them disabled. This device takes 254 segments at a time, so no rule could reach 1 MiB.
- **A few holders without their arena**, because they also reduced. One makes 16,000 reads, so four of 192
  would be enough.

The benchmark now reports `huge_page_failures` and `max_host_scratch_reads`, which tell them apart, and the mean
read of each phase.

## Ranges of two batches

A reducer fetches its second batch an upload after its first. The holder must keep half of the slices of 500
ranges meanwhile, which for incompressible runs exceeds the cache. One holder with 2 GB of runs:
`bench/sweep.py --page-cache 64 --reads 75 sweep_benchmark ARGUMENTS 236`.

| Ranges | Arguments | Reads | Mean read, KiB | Read / stored |
|---|---|---|---|---|
| 2,000 of two batches | `2000 2 357 5 3` | 4,616 | 1,297 | 3.07 |
| 3,000 of one | `3000 1 476 6.7 3` | 987 | 1,986 | 1.00 |
| **4,000 of one** | `4000 1 357 5 3` | 995 | 1,966 | 1.00 |
| The same, with requests spread over 7 s and no cap on reads | `4000 1 357 2 7` | 1,230 | 1,593 | 1.00 |
| A holder with 40% more | `4000 1 500 5 3`, no cap | 2,607 | 1,081 | 1.03 |
| Both, with the cap | `4000 1 500 2 7` | 3,839 | 1,490 | 2.09 |

| Option | Verdict |
|---|---|
| Always plan ranges of one batch | Rejected: depot files already fit in one batch as stored, and would need 3,500 ranges instead of 2,000. |
| A larger cache | The holder has no more memory. |
| **Divide the ranges at the seal**, when the size of the runs is known | Chosen. A whole divisor keeps the planned boundaries, at which blocks end. The number of fetch requests stays. |

`projection --measured calibration-capped-cache --stored-fraction 1` reads each byte 1.12 times instead of 5.02,
and takes 101 s instead of 123. With cached runs it takes 101 s instead of 105. The projections of 40 TB are
unchanged and that of 400 TB is still 40 minutes, since their ranges were one batch already.

## Limits

- Ranges are not divided if the user chose their number or size, into more than four, or into parts below 64 MiB.
- The cache must hold about the slices of one wave of ranges, as the last row shows.
- An exact round of rebalancing makes a small read for each cut and uncached run. The job that was evicted
  before rebalancing needed none.

## An inventory without file descriptors

A run that failed to open with `EMFILE` was left out of the worker's inventory, and so recomputed. The worker
now withholds an incomplete inventory and reads it again each second. After eight attempts it sends the runs that it
could open, because the coordinator would recompute all of them after 10 s. `ENOMEM` now counts as transient too;
it used to delete the run.
