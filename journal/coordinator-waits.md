# The time in which workers wait for the coordinator

## Problem

On 128 VMs, all hosts were idle for 8 of 45.6 s ([time-profile.md](time-profile.md)). The timeline and the
coordinator's host counters of that cluster show a further 1.1 s, and the causes:

| Seconds | Wait | Cause |
|---|---|---|
| 0 to 1.1 | Submission | A listing of 2,000 objects, and the heads of 16 files twice: 45 MB within the store |
| 1.1 to 2.2 | Sample | 67 MB of keys arrive, on a host at 95% CPU |
| 2.2 to 3.3 | **No map had started**: half of the map phase's idle cores | The cuts went to 1,000 workers: 290 MB. The store's probe, 14 requests in sequence that every map awaits, shared that host. |
| 15.4 to 17.4 | Rebalancing | 130 MB of ranks and queries sent; 47 MB received, partly for the 16 heads that the seal's listing read again |
| 41.9 to 43.6 | Publication | Two listings at once, 0.9 s; 16 MB of block checksums and the manifest, 0.8 s |
| 43.6 to 44.5 | Cleanup | A third listing of the output, to find two files |

That host spends about 8 ms of CPU on each MB in its tunnel, and 0.5 s on each listing. So bytes and listings
decide, and neither the scheduler's CPU time nor the number of rounds.

## Changes

