# The cost of a fault

## A lost store host

### Problem

A host with a MinIO server was cut off during the reduce phase of a 65 s job, which then took 114 s.
Uploads hung for 45 to 62 s.

### What MinIO does

Release 2025-01-20. On one machine, 8 or 16 servers ran in network namespaces. A script sent two
requests of each kind a second, and then all packets of one server were dropped. Times are from the cut.

| Request | Default settings | `MINIO_CONN_USER_TIMEOUT=3s` |
|---|---|---|
| Small PUT, DELETE, listing, start of an upload | Answered at 11 to 30 s, when the server that got it gives up its pings | 4 to 8 s |
| Upload that is sent in the first 3 s | Some have no answer after 100 s | 5 to 7 s |
| Later GET or upload of 3 MiB | 10 s more, until a connection attempt of that server has timed out | 3 s more |
| The same, 75 s after the cut | Still 10 s, once on each server | 3 s |

The last row explains the sample of 10 s in a job that started minutes after a loss. On 16 VMs,
`cluster_floor put` moved 45 MB/s for each VM in 42 s with the cut, and 106 without: **the store's
stall is 24 s**. One of its 15 processes ended only when the host returned.

### Options

| Option | Result |
|---|---|
| Abandon any request after four times the waits of similar ones, at least 5 s (4d9f5e3) | Worse: 97 s against 68 s, in one run. Abandoning a request cancels the server's 10 s connection attempt, so the retry waits as long again. On a loaded machine it also repeated all 32 uploads of a `generate`. |
| The same for uploads only, at least 15 s | **Chosen.** The first upload of a process keeps 60 s. |
| A new attempt under a new name | Not built. It avoids the lost host only with 32 hosts or more, and the commit still waits for the log, whose names are its fencing. |
| Another endpoint | Existed already, for a name with several addresses. All servers of the store stall alike. |
| `MINIO_CONN_USER_TIMEOUT=3s` | The largest gain, but not the default; see below. |

Wall seconds, with the cut at 70%:

| Build | 8 local servers, 300 MB, delayed reduces | 16 VMs, gzip, 62.5 GB; the host's workers die too |
|---|---|---|
| No fault | 15.3, 17.2 | 43.9, 42.0 |
| Before (bfa6256) | 83.5, 85.1 | 94.4, 95.7 |
| Uploads repeated after 15 s (92d6069) | 39.6, 41.7 | **Blocked until the timeout of 240 s** |
| Conditional PUTs also wait 60 s | | 74.0, 75.7, 103.2 |
| 92d6069 with the store's timeout of 3 s | 21.6, 21.7 | 54.4, 55.1; 41 to 43 without a fault |

The median is 9 s beyond the store's stall, and the target was 4 s. Reruns can read only when the stall
ends, and finish 33 to 35 s after the cut. In the run of 103.2 s, the manifest was committed at 71 s, and `submit`
waited for the cleanup. It ended 71 s after the cut, which fits the expiry of a lock of the lost
server; that log was not kept. Without a fault, a raw job and a gzip job repeated no request.

### An abandoned PUT can block the log

In the blocked job, one segment was on exactly 8 of 16 drives. MinIO answered each GET with 503, so the
check for absence (`store-trust.md`) never let a retry through. The coordinator had closed the PUT's
connection after 15 s, as release 1.1 does. When the server's stall ended, it apparently ran the
cancelled request on some drives only. Reproduced with 16 local servers, and 66 PUTs during the stall:

| The client | Unreadable objects |
|---|---|
| Abandons a conditional PUT after 5 s | 30 of 65 abandoned |
| After 15 s | 11 of 30 abandoned |
| Waits 60 s (chosen) | 0; none was abandoned |
| Repeats an unconditional PUT after 15 s | 0 of 30 repeated |

Such an object is listed, cannot be deleted, and disappears when the host returns. Writing over it was
rejected: a successor's segment gives the same 503 without read quorum. A coordinator that is killed
during the stall can therefore still block the log until the host returns.

The loser of two hedged PUTs is cancelled too. That damaged none of 3,608 objects on a healthy store.

### Why the store's timeout is not the default

All 8 local servers were cut off from each other for 6 s, while a script sent conditional PUTs for an
existing object. With the default, all 47 were refused. With 3 s, **two replaced the object**. The check
for absence covers only part of that risk. A client that stopped reading a GET for 8 s was also reset.
A pause of all servers for 6 s did no harm.

## Lost, paused and slow workers

Build 92d6069 on clusters of 16 VMs of 2 cores: 128 workers, 62.5 GB, gzip in and zstd out. Faults
alternated with fault-free jobs, which took 37.5 to 44.9 s. Their map phase varied from 17 to 23 s and
their reduce phase only from 18.2 to 20.2 s, so the extra time is that of the reduce phase. For the
leader it is that of everything but the map phase. Only the commit checked these outputs.

| Fault at 70% | Wall s | Extra s: median (worst) | Of the job | Target | Fetch task s; 280 without a fault |
|---|---|---|---|---|---|
| One worker killed | 44.7, 45.1, 47.1 | 5.4 (5.5) | 14% | 3% | 570 to 744 |
| One paused | 43.2, 44.5, 47.9 | 4.1 (6.3) | 10% | 5% | 605 to 716 |
| One 20 times slower | 42.6, 46.5, 46.8 | 6.5 (6.5) | 16% | 5% | 687 to 790 |
| One host's workers cut off | 45.3, 49.1, 49.5 | 7.6 (9.0) | 19% | 8% | 732 to 829 |
| 16 killed, on two hosts | 52.0, 52.3 | 9.3, 10.5 | 23% | 12% | 746, 778 |
| The leader cut off, with a standby | 46.5, 47.2, 49.1 | 5.0 (5.2) | | 5 s | 344 to 369 |

Single runs at other times:

| Fault | At 20%: wall s | At 90%: extra s | At 97%: extra s |
|---|---|---|---|
| One worker killed | 39.3 | 4.8 | |
| One paused | 43.4 | 5.1 | |
| One 20 times slower | 45.4 | 1.1 | |
| One host's workers cut off | 44.4 | 6.8 | 6.0 |

**The cost is detection plus the rerun of the largest lost stream, less 1 to 4 s** in which reducers
finish what they have fetched. From the timelines:

| Fault | First rerun starts | Last rerun ends |
|---|---|---|
| Killed | 0.1 to 0.2 s | 6.4 to 9.3 s |
| Paused | 2.2 s | 6.7 to 8.5 s |
| Slow | 5.2 to 5.8 s | 10.3 to 13.1 s |
| A host cut off | 1.9 to 2.1 s | 8.7 to 10.5 s |

Reruns already start largest first. One host of 16 exceeds the budget of 5%, so some of its maps wait
for the 6 s after which work is lost; one of 125 would not. No takeover reran a map.

| Option | Verdict |
|---|---|
| Suspicion after 1.2 s | Left out. Reruns started at 1.8 s instead of 2.2 s, presumably because late heartbeats raise the timeout. A pause cost 4.7 (6.4) s. Six jobs had no false suspicion. |
| Divide a lost stream's runs among hosts | Not built. The last run still needs the whole stream inflated: by calculation, 3.5 s of the 4.5 to 9 s. |
| Fetch further ahead | Not built. Hiding 6 s takes about 1 GB of records on each host. |
| Copy runs to a second host | Built later, and rejected: [run-replication](run-replication.md). |
| The fastest host for the largest rerun | Not built. One stream took 4.7 s in one job and 9.2 s in another. |

## Release 1.0 on one machine

The targets, for a job of a minute on 100 workers: 3% extra for a killed worker, 8% for a paused
one, 10% for one at a twentieth of its speed, 25% for ten killed. All four are missed.
Percentages are in `measurements-1.1.md`. No case has the three alternating runs that a median needs.

### Modelling 100 machines on one

| Option | Result |
|---|---|
| Restrict the cores | The survivors inherit a dead worker's CPU time, and the last task gets the whole core. This shows repeated work but hides tails. The job also took only 45 s. |
| Sleep at fault points | Not run: SIGSTOP does not slow a sleep in proportion. |
| A blkio cgroup per worker | Chosen. An undisturbed reduce phase takes 32.1 to 32.3 s, against 31.25 s at the limit. |
| Concurrent jobs on one input | Failed: four map phases ended within 40 ms of each other, 16 to 20 s late. They apparently waited for pages that one slowed worker was reading. |
| Four concurrent jobs of 10 GB | No result: they need 88 GB, and the disk had 80. |

Each worker needs its own host name, or only 32 of them get maps (`holder-count.md`).

### Runs

Wall seconds at 3.2 MB/s per worker; in parentheses, the seconds after the map phase. Runs marked *
shared an otherwise idle VM with five other benchmark jobs. The others ran beside builds and tests,
at load averages of up to 200. Runs marked † precede the fix below.

| Fault | Early | Middle | Late |
|---|---|---|---|
| One killed | 79.1† | 78.7 (39.4) | 86.9† (45.9), 83.1 (40.6) |
| One paused | 78.3* | 82.8* (42.4) | 83.4† (40.9) |
| One slow | 79.4†, 117.6 | 82.6 (41.5) | 139.5† (98.2), 97.8* (57.5), 103.8 (62.3) |
| Ten killed | 88.9 | 174.2 (131.2) | 85.1* (47.2) |

Without a fault: 69.4† (32.7), 77.1* (32.4), 82.5* (39.0), 87.7 (44.9). The map phase alone varies
from 35 to 43 s: some maps take 14 s against a median of 6.3, and one of them may come last.

Wall seconds on one shared core, in the order of execution. The four rows ran concurrently. The
first three faults were timed from the slow first run, which moved the late one to the job's end.

| Fault | None | Last seconds | Middle | Early | None | Late |
|---|---|---|---|---|---|---|
| One killed | 82.2 | 57.5 | 45.6 | 51.1 | 45.5 | 47.2 |
| One paused | 82.3 | 54.0 | 48.3 | 51.7 | 45.1 | 48.0 |
| One slow | 80.4 | 58.4 | 48.4 | 52.8 | 45.9 | 46.9 |
| Ten killed | 81.4 | 53.9, but no loss was recorded | 50.2 | 52.3 | 45.1 | 49.9 |

### Causes, from the task timelines

**Fixed: no backup for a task that slows down late.** `is_straggler` extrapolated from the average
speed. A reduce reports half of its progress once it has fetched, and its last writes are buffered,
so on a slow disk it always seemed about to finish. Its backup started after 74 s. Now the first
backup starts at twice the median duration plus 2 s, whatever the progress (a8d6d8e). The reduce
phase fell from 95.5 s to 42.0 and 43.1 s. Three fault-free runs with the fix started no backup of a
reduce, and 3 to 16 of maps, against 9 before. The 1,000-worker figures precede this change.

The rest is open:

- **One more wave of tasks.** The planner gives each thread a whole number of tasks, so 99 workers
  leave ten of 1,000 for another wave, in each phase. After an early kill, 970 reduces had ended at
  73.3 s and the last at 78.9 s. The last two ran on one worker, at half speed each, while others
  were idle. Giving the last tasks only to idle workers could save 3 s per phase. Reaching 3% needs
  tasks of about 1% of the job, or splitting the last ones. Wrong guess: that repeated work
  dominates. It is 1%.
- **`submit` returns 15 to 19 s after the commit** if a slow worker is still writing a superseded
  range. It waits for the cleanup, which probably blocks on that file. Not traced.
- **Healthy holders are degraded during a recovery.** One late kill was followed by three
  `holder_degraded` events and 48 map reruns instead of 10, and cost 13 s instead of 8. On one core,
  faults in the last seconds caused 77 to 172 reruns instead of 12. The run of 174.2 s, at a load
  average above 200, had 2,170 reruns instead of about 100 and more than twice the scratch, with no
  healthy worker lost. Its events were not kept. A possible feedback: in a cluster of 100, one
  reducer's reports over 1.7 s degrade a holder for 60 s, and copying its runs slows other holders.
  That case was not run without the fix above.
- **Backups that wait for the original.** In the run of 117.6 s, all five attempts of one map ended
  within 20 ms. The likely cause is the shared page cache, which separate hosts do not have.

### The first large job of a VM is slow

On a new VM, 10 GB took 22.7, 6.7 and 6.7 s on 4 workers, and then 26.4, 9.2 and 9.3 s on 1,000
workers with another input. In the latter, the extra time was in output writes. Allocating 80 GB of
tmpfs beforehand did not prevent the slow first runs on one core. Discard a first run before timing
faults from it.
