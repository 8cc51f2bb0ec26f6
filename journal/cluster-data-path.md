# Task sizes and reads on the cluster

## Problem

1.0 took 121 s for 500 GB on 128 VMs whose floor F was 69.7 s. The map phase took twice the GET
time, and the reduce phase sent 1.75 million fetch requests. The VMs are CPU-bound: a profile of one
in the reduce phase shows MinIO 34%, the network tunnels 37%, rangesort 23% and 3% idle. Every
request to the store or to a holder therefore costs wall time.

All figures below are single unverified runs on one cluster, unless stated; equal runs differ by
about 3 s. `measurements-1.1.md` has the verified medians.

## The map phase: fewer, larger GETs

16 VMs, 62.5 GB in files of 128 MB, GET floor 22 s. Each mapper has its whole arena.

| Splits | GETs | Mappers per VM | Map phase |
|---|---|---|---|
| 150 MB, across file ends | 32 MiB, after reads of 96 MiB | 2 | 37.0 s |
| One file | 32 MiB | 2 | 32.4 s |
| One file | 64 MiB | 4 | 28.9 s |
| One file | 128 MB | 2 | 28.2 s |

Larger runs alone gained nothing (1.0 took 28 to 37 s here). Ending splits with files gains 4.6 s,
and large GETs 4 s more. We had guessed that two mappers without overlap would idle a VM, but four
were no faster, and each further holder costs a request per range. On 128 VMs, GETs of 128 MB took
27.8 s against 29.5 s for 64 MiB. We kept 64 MiB, because one connection to Amazon S3 carries only
about 90 MB/s, and limit a process to two such GETs per CPU instead of adapting the limit.

## The reduce phase: batches, and fewer reducers

128 VMs, 500 GB of scan events.

| Ranges | Reducers per VM | Fetch requests | Backups | Reduce phase |
|---|---|---|---|---|
| 7,000 of one window (1.0) | 16 | 1,750,000 | | 65.2 s |
| 3,000 | 6 | 750,000 | 59 | 50.6 s |
| 2,000 of four windows | 4 | 500,000 | 96, 46 | 48.1, 48.6 s |
| 2,000, overdue attempts ignored | 4 | 500,000 | 0 | 46.0 s |
| 1,500 | 3 | 375,000 | 72 | 44.8 s |
| 1,500, on one worker of 2 GiB per VM | 3 | 187,500 | 7 | 39.1 s |

A later build, with the CPU changes, took 41.6 s for 2,000 ranges, 43.3 s with overdue attempts
ignored, and 45.3 s for 1,500 ranges on 3 reducers per VM. So neither variation is a gain beyond the
noise, and backups and four reducers per VM stay.

A range is as large as a batch, so a task stays one range, and no task needs to return several
results. The price is that the last wave lasts about 10 s.

## Verified runs

Commit fa7a6e2 on a second cluster, whose F was 61.8 s: 86.1, 80.7 and 75.1 s, alternating with 110.8,
107.1 and 125.0 s for 1.0. The job is no faster than on the cluster with an F of 69.7 s, so the ratio
is 1.31 instead of 1.10. The first job after the dataset was written had a map phase of 35.8 s, against
29.3 and 27.4 s. The reduce phase took 42 to 46 s against 37 s for exchange and PUT. Backups repeated
3.6, 11.1 and 0 GB, and the run without them was the fastest.

With zstd input and output the job takes 50.2 s, 0.81 F. Both phases are then bound by CPU, at 75 and
91% busy, of which the workers have only 22 and 38 points. The map phase gains just 6 s from reading
compressed input, and measuring the files costs 2 s of that.

Single unverified runs on the first cluster, each with its own F: uniform records 109.7 s (1.24 F), one
hot parcel 81.2 s (1.20 F), workers of 2 GiB 74.6 s (1.07 F), and a capped cache with 150 reads a second
84.3 s (10.7% slower, mean read 1.8 MiB, each byte read about four times).

## Not built

- *Counts with map completions.* The first query round reads only cut indexes, and all three rounds
  together took about 1 s.
- *Overlapping the sample with the first reads.* The sample takes 2 s of 81, about half of it the
  store's own work.
- *A `submit` that does not wait for the cleanup*: 0.6 s.

## `generate` lost files

The first dataset, written by 1.0, had 3,905 of its 3,907 objects; HEAD gave 404 for the other two,
and `generate` had reported success. Both were among the last tasks, which get backup attempts. We
infer, but did not confirm, that MinIO removes a finished object when a concurrent PUT of the same
name is abandoned. Range files are not exposed, since each attempt has its own name and the commit
lists them. `generate` now starts no backups, and lists its output before it reports success. The
benchmark passes `--expect-records`, which would have shown the loss at once.
