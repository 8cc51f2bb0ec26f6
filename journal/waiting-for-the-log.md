# What waits for the state log

## Problem

Two writes of 7.9 and 6.2 s cost a job on 128 VMs 14 s, without any fault. A barrier needs the write in flight, and then its own.

## Each wait

| What waits | For | Why it stays |
|---|---|---|
| Maps | The job and its plan | A successor could not use their runs. The plan's write overlaps the sampling. |
| Reduces | The seal | The output would be right without it, since a result names its range by a hash. But a crash before the record would repeat reduces, against the promise that tasks continue. |
| The publication | The commit record | It excludes a cancellation. |
| Deletions, and replies to clients | Their records | A successor must agree with them. |
| Backups | A reservation of the budget | A takeover would renew the budget. |
| A session's first request | Any later write | It shows that the coordinator leads. It now gets interim replies ([bug 679](bug-679-slow-log-write-hides-leader.md)). |
| Tasks after a takeover | The departures of absent workers | Only if over 10% are absent, which may mean that they have another leader. |

Maps and reduces are assigned, and their results taken, while a write is stalled.

## Options for shorter waits

| Option | Result |
|---|---|
| Inspect a submission while its session is confirmed | Built and dropped. On the VMs the store is idle then, and the confirmation takes 0.04 s. |
| List the log while a command's copy is written | Not built: 0.05 s on the VMs |
| Write the next segment before the last has ended | Not built. A leader could then confirm a segment that follows its successor's, and a failed write would leave a gap. |
| Hedge large segments, or sooner | Not built. MinIO locks the key, so a hedge waits for the first request. |

In the traces of four later jobs on such VMs, the slowest write without a fault took 3.4 s, and its hedge ended with it. A slower cluster had several of 2 to 3 s in each job, with and without a hedge. The
cause of the two slow writes is not known; MinIO waits for the slowest of 16 disks. They would still cost 14 s, and one lease
more ([bug 853](bug-853-replaced-leader-confirms-lost-records.md)). A store for `--state` that the job does not load avoids them.
