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

The requests are those of a coordinator behind `bench/latency_proxy.py` at 50 ms, with 1,100 ranges. The other
figures are calculated for the job on 128 VMs.

| Change | Gain by itself |
|---|---|
| Streams get a sample of 8 MiB, or 40 keys for each window | 8.5 instead of 67 MB arrive |
| The server compresses a frame that it sends to several sessions | The cuts and the run locations |
| A proposed cut is the shortest key between two samples, and omits a zero run id and ordinal | Queries |
| The seal's listing reads no head of a mapped object | 16 requests; 0.08 s |
| The metadata files are uploaded at once | 2 round trips |
| The first cleanup deletes what the commit's listing showed, and lists only the names that a publication creates | One listing of the output: about 0.9 s |
| The plan does not wait if 16 workers joined in a burst that ended before the submission | Up to 0.3 s for a new cluster |

The cleanup that follows 5 s later still lists everything. So the shortcut is not taken by a coordinator that stops
with its job, nor if a reduce was running at the commit's check.

## Not built

| Option | Why not |
|---|---|
| Maps before the store's probe has ended: 0.7 s at 50 ms for each request | Unsuitable storage is refused before any work. A coordinator probes each bucket once. |
| The probe during the submission's listing | A crash would leave objects that no job's cleanup knows. |
| No sample for streams | [cuts.md](cuts.md) measured 0.15 to 0.3 CPU s/GB for poor cuts, and heads are a fair sample of random keys. |
| Rebalance the first 80% of the runs, for better hints | The last runs move most boundaries by more than their tolerance, so the rounds would shrink but remain. Not measured. |
| The commit's listings beside the read-back | A file that vanishes during the read-back would be published. |
| Upload the block checksums during the read-back: about 0.4 s | It needs another kind of operation, which a stale leader could apply to a finished output. |
| Answer the client before the cleanup | `cleaned_up` is in the command's result, and a cluster may be deleted at once. |

## What failed

- Listing the prefix `.` of a staging directory: MinIO refuses it. That failure showed that a client then polled
  without pause for the 30 s until the next cleanup, at 20 CPU s of the coordinator. It now waits 200 ms.
- Compressing in the leader, which the simulator's network could not parse. It belongs to the transport.
- Without their thresholds, the changes gave nine pinned seeds of open bugs other runs. Each applies only at the
  size at which it gains. With bursts of 8 joins, seed 1 of the scenario `input-resent-twice` had another run too, which
  exceeded its 30 s. So do 6 of its next 15 seeds, with or without the change.
