# The cost of lost workers

## Problem

Timelines of 500 GB on 125 two-core hosts with 1,000 workers, before these changes. Each is one run; the job with one killed worker took 42 s.

| Fault | Wall s | Where the time went |
|---|---|---|
| A worker killed | 42 | Its 19 reruns started after 0.2 s and took up to 3.4 s, although one takes 0.5 s on an idle cluster. Reducers had 2.7 s of work in hand, so the cores idled for 1 s. |
| A host lost with its store server | 67 | Suspect after 2 s, but the budget's reservation waited for the stalled log, so reruns began after 6 s. Five then waited 12 to 15 s for the store. 60 healthy workers were avoided for read-backs that hung. |
| 48% lost silently in six steps, with run storage | 92 | No upload started. The first step spent the budget, so each later one waited 6 s. Its 500 reruns then all started at once, and took 2 s in the median, but 6 s on the slowest hosts. |

An export without any fault avoided 177 workers.

## Changes

| Change | Gain by itself |
|---|---|
| The cleanup deletes 250 objects with each request. A key that no reply confirms is deleted singly. | 15 s for 4,800 objects on VMs, against 49 s on another cluster. I had calculated 3 s, but MinIO deletes only 400 objects a second. |
| The silence timeout of 1.15 s needs only the documented rate of losses, half of all workers, and no longer the uploads, which pay only if half of the *remaining* ones will be lost. The rate may be that since the first loss. | The simulator's `mass-loss`: 80.6 to 59.4 s |
| A rerun reads its pinned version, and asks for another only after a failure. Both halves of an empty prefetch buffer load at once. | Measured with 0.3 s for each request: 4 serial requests become 2, and a segment's reads take 0.8 s instead of 1.7 s. |
| From 64 workers, a host runs only as many reruns as it has CPUs. | Calculated from the timeline: 4 s instead of 6 s for each step. The simulator gives each worker its own processor, so it cannot show this. |
| A lost race counts against no worker if tasks were late on most hosts that still had one. | Unit test: 0 avoided instead of 10. Four of a VM job's workers were still avoided: one slow holder, and three for read-backs. |
| Holders that read run storage are compared only with each other. A holder whose heartbeat was late gets its runs back. | Unit tests only. With uploads, 230 workers were still avoided on VMs, against 377. |

All together, on real processes: 50 workers of 64 MiB, 1.5 GB of gzip on MinIO behind a latency proxy, and four workers stopped at each of six steps. Old and new ran side by side on a busy machine, and each output was verified. The new build also has the other changes of that day.

| | Wall s | Reduce phase s |
|---|---|---|
| Before | 81.7, 79.5, 78.1 | 59.5, 57.7, 51.9 |
| After | 61.9, 58.2, 59.3 | 43.8, 40.2, 37.2 |

On VMs, the reruns after one kill took 0.7 s in the median and at most 1.5 s, against 2.5 and 3.5 s. That is one run each, and a slow holder had left the cluster half idle in the new one, which overstates the gain.

## Wrong guesses, and options left out

| Option | Result |
|---|---|
| Reducers' reports as evidence against a silent holder | I expected load to have raised the suspicion timeout to 6 s. The timelines show 2 s. Reducers report after 3 s, and a paused host looks the same to them as a dead one. |
| Refund the budget when work at risk turns out lost | Not built. 5% is under half of one step's loss, so the last rerun would still start after 6 s. |
| Reserve the budget before any fault | Not built. Each takeover would forfeit it, and the reruns' reads wait for the same store as the log. |
| More reducers while the others wait | Not built. At the kill, every range had started before the cores became idle. |
| Upload at the lower rate too | Rejected. The runs have only 69 GB, but with uploads the job took 3.3 times its usual time, and without them 2.2 times. |
| The mean rate of losses since the job's start | It stays just below a half for a wave that begins at 20%, so the short timeout came at the third step or never. |
| A bandwidth limit in the latency proxy | It sent no byte until a request's turn, so requests timed out, and their retries filled its queue. Those runs showed nothing about the product. |

## What stands in the way

- Without run storage, or at a lower rate, a silence beyond the budget costs 6 s. No program can tell a dead host from a paused one sooner.
- A step that takes 11% of the runs needs about 4 s of all cores, and every range needs every run.
- Reducers' waits restart the clock of all reduces, also of those that hang in an upload. After the lost host, 62 of them got their backups 5 s after the last rerun.
- Holders read uploaded runs in small pieces, which takes a job from 58 to 192 s: [bug 778](bug-778-mass-worker-loss-repeats-maps.md) stays open.
