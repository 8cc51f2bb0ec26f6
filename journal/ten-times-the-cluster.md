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
| Slots times holders is at most 6,000 | 1,000 | 284 | 24,000 | 24 M | 1.02 |
| And at most 1,024 hosts map, and as many reduce | 2,500 | 256 | 20,500 | 21 M | 1.02 |

Maps take the first hosts and reduces the last, and all read the output back. A host whose scratch is full does not
count, so a job that needs more hosts gets them. Fewer ranges alone had been slower, because a range then has several
batches; fewer slots make the batches larger too.

The limit is a number of hosts, not of workers: 1,024 workers of one thread are only 512 of the benchmark's VMs.
