# Ten times the cluster

## Problem

In the cost model ([projection.md](projection.md)), release 1.3 sorted 40 TB in 1,060 s on 250 hosts, 446 s on 1,000
and 2,061 s on 2,500. The scheduler's longest event took 1.5 s with 2,500 hosts and 5.5 s for 1.2 PB. With 1,000,000
files, a real leader was silent for 4 s, and all workers left it.

## Width

A reducer must wait at every holder at once, or it misses a sweep and the disks read the runs again. A worker's
descriptors allow 7,400 such requests. At 1,000 hosts, its 11 reducers wanted 11,000.

Figures are from `projection --hosts N --tick-ms 500 --sampled-hosts 8`; they are projections, not measurements.

| Rule | Hosts | Seconds | Ranges | Fetch requests | Read / stored |
|---|---|---|---|---|---|
| Before | 250 | 1,027 | 22,000 | 5.5 M | 1.07 |
| Before | 1,000 | 385 | 44,000 | 45 M | 2.15 |
| Slots times holders is at most 6,000 | 500 | 513 | 22,000 | 11 M | 1.03 |
| The same | 1,000 | 284 | 24,000 | 24 M | 1.02 |
| And at most 1,024 hosts map, and as many reduce | 1,500 | 278 | 20,500 | 21 M | 1.02 |
| The same | 2,500 | 256 | 20,500 | 21 M | 1.02 |

Maps take the first hosts and reduces the last, and all read the output back. A host whose scratch is full does not
count, so a job that needs more hosts gets them. Fewer ranges alone had been slower, because a range then has several
batches; fewer slots make the batches larger too.

The limit is a number of hosts, not of workers: 1,024 workers of one thread are only 512 of the benchmark's VMs.

The rule for slots applies only to an input that already enlarges them, which is over 23 TB on these hosts. A smaller
one may be cached, and then needs its threads. Between the two, 1,000 hosts may still read their runs twice; only 40 TB was projected.

## The scheduler's time

All figures are single runs on a busy machine, which took up to twice as long for the same work.

| Change | Before | After |
|---|---|---|
| `SlotAllocator` visits full workers once a tick, and `HostBalancer` more than 2,000 attempts once a tick | 41 CPU s for 40 TB on 250 hosts | 15, with the same plan, map time and reduce time |
| A round of rebalancing groups its runs once, and runs are found by hash | 1 s for each pass over 400,000 runs | Not measured alone |
| Output operations get their digests on the I/O thread | Three events of 0.5 to 0.9 s for 1,000,000 files | A copy of the job |
| A split's size and version hash need no copy of its files | About 0.5 s in each of three passes | Not measured alone |
| From 100,000 files and splits, two ticks follow each pass over them | Three passes in one event | One |
| The seal compares its listing and confirms the input in two steps | 2.4 s | 1.8 s |

| Longest event | 1.3 | Now | Target |
|---|---|---|---|
| 40 TB on 2,500 hosts, projected | 1.5 s | 0.19 s | 0.5 s |
| 1.2 PB on 250 hosts, projected | 5.5 s | 2.1 s | 0.5 s, missed |
| 1,000,000 files, 16 workers on 8 cores: the slowest `status` | 4.1, 2.4 s | 1.8 s | 1 s, missed |

## What remains

With 1,000,000 files, four steps take 1.3 to 1.8 s, and none reaches the workers' timeout of 4 s. By their times, they are
the plan, the sample's tasks, the plan of the second read, and `confirm_input`. Two fifths of the loop's time are in `malloc`, for
copies of `InputFile`. They need passes that can resume, or a list of files that is not made of messages.

At 1.2 PB, the profile before these changes also had about 1 s each in sorting the sample, building `MapStage` and
`ReduceStage`, and two steps of the rebalancer. They are unchanged. That job still takes 23.5 hours, for its seeks.
