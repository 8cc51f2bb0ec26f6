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

Measured on a busy machine: 1 GB of gzip files, 64 workers, 1,100 ranges, and a coordinator whose requests
take 50 ms. Old and new alternated three times. None of this was measured on VMs when it was written.

| Change | Gain by itself | Method |
|---|---|---|
| Streams get a sample of 8 MiB, or 40 keys for each window | 8.5 instead of 67 MB arrive at 500 GB | Calculated |
| The server compresses a frame that it sends to several sessions. A proposed cut is the shortest key between two samples, and omits a zero run id and ordinal. | The coordinator sends 2.6 instead of 4.7 MB | Measured, only together |
| The seal's listing reads no head of a mapped object, from 65 files | 84 instead of 100 requests; 0.35 and 0.33 instead of 0.43 and 0.46 s from the last map to the first reduce | Two runs, before that threshold |
| The metadata files are uploaded at once | 2 round trips | Request trace |
| The first cleanup deletes what the commit's listing showed, and lists only the names that a publication creates | 1 round trip here; a listing of about 0.9 s on the VMs | Request trace; calculated |
| The last two together | 1.47 (worst 1.51) instead of 1.63 (1.73) s after the read-back | Measured |
| The plan does not wait if 16 workers joined in a burst that ended before the submission | Planning takes 0.09 (0.11) instead of 0.22 (0.28) s | `bench/main_job.py`, 32 workers on 8 cores |

In that last series, sampling took 0.11 instead of 0.07 s; the cause is unknown. With 50 ms for each request, the first
map still starts after 1.5 s, which is 28 requests in sequence. Rebalancing still takes its seven rounds.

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

A later trace of 2,000 ranges on 16 local MinIO servers had 1.5 s from the last read-back to the logged success: 0.76 s
for the output's one listing, 0.37 s for the metadata files, 0.17 s for the manifest's seven requests, and 0.2 s for the
permit and two log records. Only the manifest's first requests could overlap the metadata, for about 0.1 s. That was not built.

## What failed

- Listing the prefix `.` of a staging directory: MinIO refuses it. That failure showed that a client then polled
  without pause for the 30 s until the next cleanup, at 20 CPU s of the coordinator. It now waits 200 ms.
- Compressing in the leader, which the simulator's network could not parse. It belongs to the transport.
- Without their thresholds, the changes gave nine pinned seeds of open bugs other runs. Each applies only at the
  size at which it gains. With bursts of 8 joins, seed 1 of the scenario `input-resent-twice` had another run too, which
  exceeded its 30 s. So do 6 of its next 15 seeds, with or without the change.
