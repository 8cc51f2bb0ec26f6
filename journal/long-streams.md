# Long streams

## Problem

A gzip file is one map. The main job's largest files have 1.2 GB, twice a core's share of 20 GB on 32 cores. The cores were full for 2.1 s of a map phase of 2.6 s, and then waited for those files. On 128 VMs, one such map on a slow host took the whole phase.

## Wrong guess

The first guess was that the reading thread does too much. Moving the key extraction to the sorting threads, and allowing four of those instead of two, gained nothing: 2.72 against 2.62 s. One instead of two changed nothing either.

Timers in the largest map showed why. A worker of 256 MiB has two slots. The scheduler gave the second one to another map, so the long one could not borrow it, and read and sorted in turn. With two slots both are always busy, so it does not matter which thread does a step.

## Changes

- A stream that exceeds one thread's share of the input keeps a second slot free.
- A map's threads lower their priority by up to 6, so that their weight is proportional to the size of their split. This acts between processes only within one scheduling group. Reruns after the seal keep the full priority.

`bench/main_job.py` without a fault, on an idle AMD Zen 3 with 32 threads; six alternating runs each:

| Second slot above | Largest nice increment | First to last map, s: median (worst) | Job, s |
|---|---|---|---|
| Never | 0 | 2.28 (2.37) | 4.94 |
| Never | 6 | 2.21 (2.25) | 4.71 |
| One share | 0 | 2.15 (2.27) | 4.70 |
| **One share** | **6** | **2.14 (2.20)** | **4.65** |
| 0.6 shares | 6 | 2.16 (2.22) | 4.71 |
| One share | 10 | 2.15 (2.27) | 4.74 |

The priority adds little to the second slot. It stays for hosts whose workers have one slot each, as on the VMs, where it was not measured.

Requests for a stream now also end at multiples of 1 MiB, MinIO's block. On the VMs the store had moved 6% more bytes than the input has. The gain was not measured.

## What stands in the way

The map phase's CPU time would fit in about 1.8 s. The largest map's reading thread computes for 0.95 s, waits 0.3 s for a core, 0.3 s for the store, and 0.5 s for a slot. A third slot needs more `--memory`, or smaller runs, which compress worse.

## One large file

`sort` of 2 GB with 8 workers, on 8 cores of a busy host, three alternating runs. The input is on tmpfs, and so is read twice.

| Input | Wall s | CPU s |
|---|---|---|
| One member, release 1.3's inflater and sort | 17.1, 18.8, 22.1 | 27.8, 30.4, 33.0 |
| One member | 3.0, 3.0, 4.0 | 9.0, 9.2, 10.0 |
| `bgzip`, in 8 parts | 2.0, 2.1, 3.1 | 13.2, 13.6, 14.9 |

**bgzip.** A part of fixed-width records needs its exact offset in the content, and only the sum of all earlier trailers gives that. So each part reads the stored bytes before it, without inflating them, and eight parts read the file 4.5 times. Only a file above an eighth of the input is therefore divided. The extra CPU time above includes a second read that inflates each part.

A part confirms both stated sizes of each member that it enters, and finishes its last one. Without that last step, a member whose trailer states too little would be skipped by the next part and verified by none, which shifts all later records. Members without bgzip's field state nothing until they are inflated, so such files are not divided.

**Speculative inflation of one member** was not built. In the main job the reading thread is not the limit. For one file it could use only the slots of one worker, which are two by default and already busy. It would also about double the cost of inflation, since references to the unknown window never die out in records that copy their predecessors' constants. It would pay only for one huge member on a worker with many slots, where the reading thread allows about 1.2 GB/s.

Parts that each inflate from the start and discard would spread one member over workers, at best twice as fast, for 2.5 passes with four parts. Release 1.1 did that, and on few cores it is a loss.
