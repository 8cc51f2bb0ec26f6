# Depot files and the full size on VMs

Every output of the new builds was verified. Those of 1.1 (91d73b9) were not. No case has the three
alternating runs that a target needs.

## 500 GB on 1,000 workers

128 VMs of 2 cores, build 8dc95ef. F was 101 s while a second cluster ran on the same farm, as it did
during the first run of each case and the runs with a loss. It was 93 s afterwards; the ratios use that.

| Case | 1.1, s | New, s | New / F | Target |
|---|---|---|---|---|
| gzip in, zstd out | 176.7, 183.1 | 70.0, 64.5 | 0.75, 0.69 | 0.8 |
| zstd in, zstd out | 125.6, 130.7 | 64.5, 67.4 | 0.69, 0.72 | 0.7 |
| Raw, cold store cache | 132.4 | 135.1, 135.9 | 1.46 | 1.25 |
| Raw, warm store cache | 119.3, 119.5 | 118.1 | 1.27 | 1.25 |
| gzip, a host and its store server cut off at 70% | | 113.7 | 1.22 | |
| zstd, the same | | 104.5 | 1.12 | |
| 24 preparations | | 178.3 | 1.92 | 0.5 |
| The same on 43ac055 | | 55.1 | 0.60 | 0.5 |

- **A wrong guess:** that the new build was 13% slower on raw files. It had always run first, and so
  read the input from the store's disks. In the other order, 1.1 was the slower one. Alternate the order.
- **Preparations** have about 70 maps each, which went to the same workers: one held 22 runs, and the runs
  were read 3.7 times in reads of 29 KiB. Maps now prefer the workers with the least scratch in use.
- **A lost store server** stalls PUTs, for 45 to 62 s in a trial on 32 VMs. Stalled ranges are not restarted.
- The mean scratch read is 90 to 150 KiB, against 1.1 to 1.7 MiB in 1.1. That figure counts
  disk probes: see [read-cache-probes.md](read-cache-probes.md).

## 10 and 40 TB

`counter-ids`, one worker of 12 GiB on each VM of 4 cores, and one VM destroyed at 68%. One run each.

| | 10 TB, 64 VMs, 8dc95ef | 40 TB, 250 VMs, 9a5f28a |
|---|---|---|
| Wall s | 341.9 | 399.1; the target is 360 |
| List, sample, map s | 14.7, 3.9, 101.9 | 1.7, 1.8, 101.9 |
| Rebalance, reduce s | 15.2, 159.4 | 7.1, 279.1 |
| Commit, cleanup s | 27.1, 19.7 | 4.2, 3.3 |
| CPU in use: map, reduce | 97%, 75% | 93%, 63% |
| Worker CPU s/GB | 3.81 | 4.96 |
| Coordinator's peak RSS | 199 MiB | 348 MiB |
| Maps, reruns | 5,504, 99 | 16,000, 657 |
| Largest range / mean | 1.09 | 1.08 |

At 40 TB, the destroyed host held about 64 maps. The log has 12 verdicts of a slow worker and one of an
unreachable holder; their share of the reruns is not established. Fetching took 44% of the task time. No
worker reconnected, and the slowest status took 4.6 s. The projection had given 318 s, 20% too little.

## Staged checksums

At 10 TB, the commit read 4,608 staged checksum files twice, and the cleanup deleted them: 47 s, which
grows with the number of ranges. The busiest host was at 77% CPU.

| Option | Verdict |
|---|---|
| Log all checksums | Rejected: this made 1.1's coordinator grow to 6 GiB. |
| More concurrent reads | Not built: one host's CPU appeared to be the limit. |
| Read each file once | Not built: it would only halve the commit. |
| Publish each staged file as it is, and check its version | Chosen: 7.5 s for 17,000 ranges. It costs one more file for each range; see the sixth [audit](audit.md). |

The seal's listing also read the seek tables again, for about 13 s. It now does so only for a changed input.

## One machine

32 cores, c1edd6d against 1.1, three alternating repeats; median (worst).

| Case | Result |
|---|---|
| One gzip file of 20 GB | 81.5 (97.1) s; 1.1 took 129.0 (130.0) s |
| 10 GB of incompressible records, zstd output against raw | No difference on tmpfs. On disk, 2.5% more wall time, within the noise, and 8% more CPU. |
| A job of 1 MB with a higher priority | 0.051 (0.065) s during maps, 0.26 (0.38) s during reduces. The large job repeated at most 16 attempts on 8 workers. |

The same kind of machine, idle, with 91e7027: 10 GB in tmpfs on 8 workers. Runs alternated and were verified.

| Case | Wall s | CPU s/GB |
|---|---|---|
| `depot-raw`, 1.1 | 3.69, 3.43, 2.34 | 6.35, 5.75, 3.65 |
| `depot-raw` | 1.86, 1.91, 2.17 | 2.95, 3.02, 3.38 |
| `depot-gzip`, 1.1 | 12.45, 11.84, 11.87 | 15.98, 15.22, 14.65 |
| `depot-gzip` | 5.25, 4.66, 4.59 | 5.62, 5.31, 5.32 |
| `sort` of incompressible records, after a first run of 3.91 s | 3.34, 3.16, 3.20 | 4.84, 4.70, 4.73 |
| The same with zstd output | 3.43, 3.24, 3.17 | 4.76, 4.78, 4.55 |

gzip input costs 2.3 CPU s/GB more than raw, and one pass of zlib alone 2.4. zstd output of incompressible
records costs 1% at the medians, which is within the noise.

## The manual's tables at release 1.3

F is the time to GET the input, exchange the runs between all hosts, and PUT the output, one after the other. Each rate is measured for 12 s on all hosts at once. For 500 GB of depot files, F was 93 s. The table gives every run; those of release 1.1 were not verified.

| Input, output | Release 1.1: wall s | Release 1.2: wall s | Wall / F | Target |
|---|---|---|---|---|
| gzip, zstd | 177, 183 | 70, 64 | 0.75, 0.69 | 0.8 |
| zstd, zstd | 126, 131 | 65, 67 | 0.69, 0.72 | 0.7, met once |
| Prepared gzip, zstd | | 55 | 0.60 | 0.5, missed |
| Raw, raw; warm store cache | 119, 120 | 118 | 1.27 | 1.25, missed |
| Raw, raw; cold store cache | 132 | 135, 136 | 1.46 | 1.25, missed |
| gzip, zstd; a host and its store server lost | | 114 | 1.22 | |

The peak worker RSS was 276 MiB.

| `bench/run.py` | Job | Release | Wall s | CPU s/GB |
|---|---|---|---|---|
| `depot-raw --size 10GB --directory /dev/shm` | Raw depot files, 8 workers | 1.2 | 1.91 (2.17) | 3.02 |
| `depot-gzip`, likewise | The same from `gzip` | 1.2 | 4.66 (5.25) | 5.32 |
| `depot-one-gzip` | One gzip file of 20 GB of records, 8 workers | 1.2 | 81.5 (97.1) | |
