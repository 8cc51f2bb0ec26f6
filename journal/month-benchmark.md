# A month that is always current

`bench/month.py` delivers 31 nights of gzip files, and then one change at a time: 8% of the files late, 5% sent twice, 4% corrected and 2% withdrawn. A month has over 300 such changes, so the fixed costs of a sync decide the result. They were found on a month of 0.7 GB with 96 changes and 8 workers, where they are nearly all of it. These figures are single runs on a machine with a load of about 100, unless stated.

## Fixed costs

| Cost | Measured | Change |
|---|---|---|
| Each sync verified 256 MiB of earlier outputs | An idle sync took 0.62 CPU s, and 0.07 s without. The month took 73 CPU s with one command for each change, and 29 s with `--watch`. | The default share grows from 16 MiB with the age of the newest version, and is whole after an hour. A watch checks once an hour. |
| The overlap rule indexed all sources of the 31 nearest partitions for one late file, in the command and again in the coordinator | A third of the samples of a late file's sync, with 3 partitions of 50,000 files | Only the late file's keys make the filter, and the others are hashed once instead of three times. Three alternating runs: 5.4 to 6.0 CPU s before, 3.7 to 4.3 s after. |
| An idle round replays up to 100 entries twice, and lists each partition | 90 million instructions | None. At `--watch 1s` it is a few percent of a core. |

The first guess was the start of a job. It is 0.2 s of wall time, and little CPU.

## What `--watch` needed

- **It aborted other commands.** A sync takes an open transaction of its cluster without a job for that of a crashed command. A watch at 200 ms hit the gap between the `begin` of a withdrawal and its submission within two runs of this benchmark. It now leaves a transaction alone for 30 s.
- **It would have made a second dataset** beneath a lost mount, so it keeps the dataset's id.
- **A refused night cost two entries in each round.** Such a partition is delayed. A delay of the whole round was rejected, because it would hold up other nights. A model that tested the command then found that a repaired file waited for the delay, so a changed listing ends it.

## The month of 34 GB

One run of each, on an idle machine with 32 cores, on tmpfs, with 32 workers. 37.1 GB are delivered, counting copies and corrections. Each commit's partition, the feed of the second half and the export were compared with digests of the input.

| | `--watch 500ms` | One command for each change |
|---|---|---|
| Seconds until a night of 1 or 2 GB is committed: median (worst) | 0.88 (1.37) | 0.58 (1.11) |
| A late file | 0.31 (0.76) | 0.27 (0.52) |
| A correction | 0.34 (0.72) | 0.28 (0.47) |
| A copy | 0.08 (0.51) | 0.06 (0.09) |
| A withdrawal | 0.09 (0.14) | 0.09 (0.12) |
| Jobs, and those that lost workers | 285, 28 | 286, 27 |
| Seconds of the export | 6.9 | 6.7 |
| **CPU s for each delivered GB** | **11.4** | **12.8** |

The goal of 5 s is met. **The goal of 9 CPU s/GB is missed.** The small month hid why, since it had almost only fixed costs. [month-profile](month-profile.md) has its later profile. Separate measurements on a busy machine give 0.2 CPU s in the workers for a late file of 20 MB, which becomes 18 ranges, and 0.16 s in its command. That is about 90 of the 424 s. At about 5 CPU s/GB for a sort, and 0.6 of that for a merge ([external-runs](external-runs.md)), the nights and the export take about 270 s, of a budget of 334.

What stands in the way, by size: the export decodes and encodes every record again; a late file is decompressed twice, by the command that looks for a copy and by its map; a small job has a range for each of many workers; and 32 idle workers take 2% of a core.

## A late file in a month of 1.36 PB

`bench/dataset_sync.py --files 50000 --changed-size 800MB` on the same machine, with 4 workers, in single runs. The other files have 64 records each, and so tables of 28 MB a night.

| Partitions of 50,000 files | Idle sync s | Late file s | Correction s |
|---|---|---|---|
| 3 | 0.55 | 4.1 | 3.9 |
| 9 | 1.33 | 6.2 | 5.8 |
| 31, extrapolated linearly | 4.2 | 14 | 13 |

The rest is assumed, not measured:

| Assumption | Adds |
|---|---|
| A page of 1,000 keys takes 100 ms, and a watch lists one partition at a time. A file may just miss a round. | 155 s |
| Its partition is listed four more times: by the next plan, the submission, the seal and the commit. | 20 s |
| Files of 800 MB have window samples, so a table has 104 MB ([window-samples](window-samples.md)). The command and the coordinator each read 31, at 100 MB/s, and compare them at the measured cost for each byte. | 85 s |
| No other job runs, and the hourly check of 31 manifests does not. Samples of the outputs' ranges are cached. | |

That is **under 5 minutes**, of which the file itself is seconds.

A sync runs one job at a time, so a change also waits for a running night. `projection --hosts 64 --input-files 50000`, with input, runs and output at 15%, gives:

| Night | Unprepared | Without its plan, sample and map phases | With the 5 minutes |
|---|---|---|---|
| 40 TB | 17 min | 14 min | 19 min |
| 80 TB | 37 min | 28 min | 33 min |

So 30 minutes hold, except behind a doubled night that is published at once, or for its last file. The reduce phase takes 24 of its 28 minutes. A watch without `--prepare` avoids the case, because it publishes a night in parts as its files arrive, but the cost of merging those parts was not modelled. `--through` is a fixed name, so a watch cannot advance from one prepared night to the next by itself.
