# Faults of a whole host

## Problem

A slow disk, a one-way partition and a pause of all workers may together cost 25% plus the pause. That case had
run only in the simulator, with one worker on each host. The cluster benchmark could not inject it.

## Method

No VMs were available. `bench/run_cluster.py` ran in 16 network namespaces of an otherwise idle 32-core machine.
Each had its own host name, two cores, a MinIO server and 8 workers. The `gzip` case of 50 GB takes 22 to 30 s there,
of which 12 s are the reduce phase. A killed worker and a lost host cost about as many seconds as on 16 VMs.

Two things differ from VMs. All hosts share one disk, which limits the `raw` case. And the first access to a free
page is very slow on this guest: clearing pages took 17% and 64% of the samples in two profiles. Equal jobs therefore need
9 to 16 CPU s/GB, and the timeline says more than the wall time.

## What the first runs showed

A partition alone took 58.6 s, and the three faults 93.9 s. These two runs were not verified. Their timelines had
two defects, and a later one a third. Each fix has a unit test that fails without it.

| Defect | Cost in that run | Fix |
|---|---|---|
| A rerun went to another worker of the faulty host. On the slow disk, the run then had two slow copies, and so never moved again. | 21 s with the partition; about 35 s with the slow disk | Reruns avoid the hosts of slow, isolated and unreachable workers, unless those have most workers (b01e3bc). |
| A holder counted as merely busy if it delivered anything and most *workers* did not report it. Only half of the workers reduce, so no majority was possible. A fetch on its own host made it recover, which aborted its reruns. | 2 to 4 s | The majority is one of the workers that run reduces (b01e3bc). |
| After a holder is replaced, its reports expire one by one. The last one was a tie, which counts against the reducer. Two healthy workers were isolated for 60 s. | Not measurable | Only a new report moves the fault from a holder to its reducer (281cf0f). |

The simulator gives each worker its own disk, and its scenario for these faults has one worker on each host. It could not
show the first two.

## Result

Seconds of the reduce phase, in alternating and verified runs. The pause lasts 5 s.

| `--fault` | 11635d1 | b01e3bc |
|---|---|---|
| `none`, in an earlier series | 11.8, 11.6, 11.5 | |
| `partition:0.7` | 28.8, 29.5, 26.7 | 23.4, 26.5, 27.5 |
| Its last rerun ends, after the fault | 13.8, 14.4, 14.2 | 11.9, 12.2, 12.6 |
| `slow-disk:0.55+partition:0.7+pause-all:0.85` | 73.0, 44.9, 39.4 | 39.3, 40.9, 40.3 |

The fixes mainly remove the worst runs. The three faults now cost 24 s plus the pause. That is 100% of this short
job, so **the target is missed here**. It would be 20% of the raw job of 118 s, if the seconds carry over.

| Part | Seconds |
|---|---|
| Partition: reducers report after 3 s, and a report counts after 3 s more | 6 |
| Its largest stream is mapped again. Reruns beyond the budget of 5% start 3 s later. | 6 |
| Slow disk: detection, which needs reducers that wait for it, and so mostly follows the other faults | 5 |
| Its largest stream is mapped again | 4 |
| Not attributed | 3 |

| Not built | Why |
|---|---|
| Avoid a degraded host for all tasks | One slow process would idle half of a cluster of two hosts. Ranges that go to a partitioned host's other workers are aborted before the reruns end. |
| Find all holders of a disk slow together | It would have saved about 9 s in one run, where the second holder was found 17 s after the first. But moves outside the budget would then need no evidence about that holder. |

## Other cases

Single runs of b01e3bc, or of 5a757c2 for the last two rows. All but the second were verified.

| Case | Result |
|---|---|
| `prepared`, a host lost at midday | The final command took 21.1 s, against 21.4 s without the loss. It reran no map. |
| `gzip`, 128 MiB of page cache and 150 reads a second for each host; two runs | The mean scratch read was 1,467 KiB, and 1,840 KiB in the reduce phase. No huge page failed. |
| `raw`, 22 GB: one worker killed, or 14 | The reruns ended 1.2 s after the fault, against 5 to 6.5 s for `gzip`. |
| `raw`: one worker paused | After 2.8 s |
| `raw`: a host cut off | After 6.8 s, because one host of 16 exceeds the budget |
| `gzip`, the leader cut off | 26.8 s against 21.9 s; no rerun |
| `gzip`, a host and its store server cut off | 58.0 s. The reruns waited for the store, as [on VMs](fault-costs.md). |

In one run with `slow-disk`, the kernel held the throttled reads for 15 minutes, so the killed workers kept their
ports. The benchmark now removes the limit before it kills them. That run's disk was stalled rather than slow, and others may
have been too.
