# Where the time of the main job goes

## Question for a cluster

On one machine the job is bound by CPU, and the network is a memory copy. With 1,000 workers on 128
hosts, which share of the time is computation, transfer and waiting, and which machines end each
phase? 32 cores cannot show that: they have one store server, no links and no unequal hosts. The
brief's stand-in, 500 GB on 1,000 workers, needs 128 VMs of 2 cores for its disks.

40 TB of gzip files do not fit the available cluster: with its runs, output and parity the job needs
26 TB, and 1,000 VMs have 24. The tables therefore use the stand-in.

## Method

`bench/run_cluster.py --case gzip --size 500GB --worker-hosts 125`, and `bench/time_profile.py`. Each
VM (AMD EPYC, 2 cores) runs a MinIO server with 4 parity shards in 16; 125 run 8 workers of 256 MiB.
Every output was verified. Each host samples its CPU counters five times a second, and the coordinator's
timeline says when it had tasks. "Network" is busy time outside the workers and the store: the VMs'
tunnels, the kernel's network stack, and 11 to 15 points of time stolen by the hypervisor. The
hosts' speeds, by a fixed compression, ranged from 0.5 to 1.47 times the median.

**The limit** is the sum of the transfers and the computation, because a transfer at full rate takes
all of these VMs' cores. The rates were measured on all hosts at once, just before the jobs.

| Part | Amount | Rate for each host | Seconds |
|---|---|---|---|
| GET the input | 119 GB | 116 MB/s | 8.1 |
| Exchange the runs | 103 GB | 121 MB/s | 6.7 |
| PUT the output | 49 GB | 68 MB/s | 5.7 |
| GET it for the commit | 49 GB | 116 MB/s | 3.3 |
| Compute, at the best known cost of each stage | 500 GB | 3.7 CPU s/GB, 2 cores | 7.4 |
| **Limit** | | | **31** |

## Before any speed work

Commit 160f1cec, one run of each. **84.8 s without a fault, and 84.7 s with a worker killed at 48 s:
2.7 times the limit.** The second job read its input from the store's cache, which saved 4.7 s and hid
the fault's 4.1 s. Times are seconds since the submission. The shares are percentages of all cores, up to
the 90%, or of the whole phase where the timeline has no attempts.

| Phase | Start | Half done | 90% | Last | Workers | Store | Network | Disk wait | Idle, task waits | Idle, no task |
|---|---|---|---|---|---|---|---|---|---|---|
| List | 0 | | | 1.5 | 0 | 4 | 9 | 0 | 0 | 87 |
| Sample | 1.5 | 2.9 | 2.9 | 3.1 | 3 | 16 | 27 | 1 | 47 | 7 |
| Map | 3.1 | 29.6 | 29.8 | 31.3 | 44 | 14 | 31 | 0 | 5 | 5 |
| Rebalance | 31.3 | | | 34.6 | 5 | 1 | 4 | 0 | 0 | 89 |
| Reduce | 34.6 | 61.1 | 61.5 | 62.7 | 39 | 7 | 47 | 0 | 3 | 4 |
| Reduce, with the kill | 30.0 | 61.2 | 61.7 | 62.3 | 33 | 6 | 40 | 0 | 17 | 4 |
| Commit | 62.7 | | | 83.5 | 10 | 18 | 30 | 0 | | 42 |
| Cleanup | 83.5 | | | 84.8 | 2 | 2 | 5 | 3 | 0 | 86 |

| Task | Count | Median s | Slowest 1% s | Slowest s |
|---|---|---|---|---|
| Sample | 1,000 | 1.1 | 1.5 | 1.5 |
| Map | 1,655 | 1.7 | 16.1 | 27.3 |
| Reduce | 2,004 | 5.8 | 13.1 | 24.0 |
| Rerun of a lost map | 6 | 4.2 | 8.5 | 8.5 |

Tasks spent 24% of their time reading and inflating input, 10% sorting, 1% writing scratch, 23% fetching,
16% merging, and 25% compressing and writing output. With the kill, fetching took 37%.

| Phase | Why the last ones were last |
|---|---|
| List, rebalance, cleanup | All wait for the coordinator, whose host is 85 to 97% busy: listings, and seven rounds of queries |
| Map | A slower machine with more work: the host of speed 0.5 had one gzip stream for 27 s, the whole phase |
| Reduce | That host again, by 1.2 s |
| Reduce, with the kill | The fault: for 5 s the hosts were under 30% busy, waiting for six reruns of whole streams |
| Commit | The hosts were 85% busy for 13 s. For the next 5 s they were about 20% busy, and that host 82 to 97%. |

What follows from it:

1. **The machines are busy** for 65 of the 85 s, so they need less to do. Workers take 12.6 CPU s/GB, and
   the store and the network 19.3 for 375 GB on the wire, which is 26 CPU s for each of those GB. A better
   compression ratio is therefore worth more here than a faster codec.
2. **The commit** takes six times the time of its bytes. It moved 68 GB for 49 GB of output, and has the
   only long tail.
3. **They wait** for about 9 s on the coordinator, and for 5 s on the reruns after a fault.
4. The slowest gzip stream is as long as the map phase, and will decide it once the rest is faster.

## After the first speed work

The same question for a cluster: the inflater, the codecs, the read-back and the recovery have changed,
and one machine cannot show which of transfer, tail and waiting now decides on 128 hosts.

Commit 813f4800, on another cluster of the same size. Its hosts were faster: GET 151, exchange 174 and PUT
88 MB/s. With 119, 76 and 48 GB, the transfers take 16.3 s. The computation is kept at 7.4 s, so **the
limit is 24 s**. Old and new alternated, with a worker killed at 70% of the progress:

| Build | Wall s | Over the limit | Workers' CPU s/GB | All CPU s/GB | Runs, GB | On the wire, GB |
|---|---|---|---|---|---|---|
| 160f1cec | 66.0, 65.5, 62.0 | 2.8 | 9.8 | 24.4 | 103 | 374 |
| 813f4800 | 45.6, 46.2, 44.5 | **1.9** | 5.6 | 16.2 | 76 | 324 |

So the gain is 1.44 times, and not the 1.9 that the two clusters' figures suggest. The new build's first two
jobs there took 48.4 s, without a fault and with a cold store cache, and 49.3 s with a kill. The job of 45.6 s:

| Phase | Start | Half done | 90% | Last | Workers | Store | Network | Disk wait | Idle, task waits | Idle, no task |
|---|---|---|---|---|---|---|---|---|---|---|
| List | 0 | | | 1.3 | 1 | 3 | 12 | 0 | 0 | 84 |
| Sample | 1.3 | 2.1 | 2.1 | 2.4 | 2 | 17 | 34 | 0 | 34 | 13 |
| Map | 2.4 | 15.5 | 15.5 | 15.8 | 28 | 15 | 38 | 0 | 9 | 10 |
| Rebalance | 15.8 | | | 17.8 | 7 | 3 | 16 | 0 | 0 | 74 |
| Reduce, with the kill | 17.8 | 37.2 | 37.6 | 38.1 | 37 | 8 | 45 | 0 | 7 | 3 |
| Read-back | 38.1 | 41.4 | 41.7 | 42.1 | 3 | 22 | 45 | 0 | 19 | 11 |
| Publish, from the 90% | 41.7 | | | 44.4 | 1 | 1 | 8 | 0 | 0 | 90 |
| Cleanup | 44.4 | | | 45.6 | 2 | 2 | 12 | 1 | 0 | 83 |

| Task | Count | Median s | Slowest 1% s | Slowest s |
|---|---|---|---|---|
| Sample | 1,000 | 0.6 | 1.0 | 1.1 |
| Map | 1,655 | 0.9 | 7.7 | 11.5 |
| Reduce | 2,004 | 4.4 | 8.9 | 13.8 |
| Recomputed segment | 17 | 2.8 | 3.7 | 3.7 |
| Read-back | 2,000 | 0.8 | 2.0 | 3.5 |

Tasks spent 27% of their time reading input or output, 7% sorting, 1% writing scratch, 30% fetching, 14%
merging, and 21% compressing and writing output. No tail of this job is over 0.5 s; those of the first two
jobs reached 1.7 s. The last machines in map and reduce were slower ones, at 0.8 of the median. In the
read-back they ran backups of a slow host's tasks.

What stands in the way, in order:

1. **The store and the network take 10.6 of the 16.2 CPU s/GB.** Only fewer bytes help. `--compression
   columns` and `--trust-upload-checksums` remove some, and were not run on this cluster. The reduce phase takes
   20 s, where its transfers need 7.6 s at the measured rates and its computation about 4. Its fetches are
   small, and its workers' CPU time is 3.6 s/GB against 2.0 in the map phase. It needs a profile on these hosts.
2. **8 s are spent waiting for the coordinator**: listing 1.3, sampling 1.1, rebalancing 2.0, publishing 2.3 and
   cleanup 1.2. Its host is 55 to 94% busy in those seconds, and the others are idle. No change has addressed this.
3. **The map phase is no longer bound by CPU alone**: 19% of the cores are idle, half of them without a task. A
   host runs few maps at once, to limit the number of holders.

A wrong guess: that small GETs explained the commit's extra bytes. With aligned requests of 32 MiB, the reduce
phase and the read-back together still send 195 GB, where runs, parity and one read account for 181.

## Question for 16 VMs

Raw input and output, and a smaller cluster, have targets of their own against the floor of their transfers.
One machine has no such floor, since its store and its workers share memory.

Commit 81cf44b6 against 1.3, 62.5 GB, a worker killed at 70%, three alternating runs. F was 80.8 s, and one read
of a raw output 31.8 s.

| Case | 1.3, s | New, s | New / F | Target | Transfers of the stored bytes, s |
|---|---|---|---|---|---|
| gzip, zstd | 63.0, 51.3, 55.6 | 38.7, 37.6, 39.2 | 0.48 | 0.55 | 17.9 |
| Raw, raw | 123.2, 120.8, 134.7 | 123.7, 112.7, 135.5 | 1.53 | 1.1 F plus a read: 120.7 s | 111.2 |

The raw job gained nothing. It is within 1.11 times its transfers, and its workers have a tenth of the CPU time.

## One machine

Commit 5c058d6e against 1.3: 20 GB on MinIO, 32 idle Zen 3 cores, three alternating runs, each verified.

| Case | 1.3, s | New, s | Result | Target |
|---|---|---|---|---|
| gzip, zstd, a worker killed | 11.94, 11.38, 11.32 | 4.57, 4.75, 4.62 | 0.406 | 0.4, missed |
| Without the fault | 8.15, 8.07, 8.21 | 4.54, 4.52, 4.41 | The fault adds 2% | 10% |
| CPU s/GB, with the fault | 9.51, 9.19, 9.20 | 5.00, 5.20, 5.01 | 0.54 | 0.5, missed |
| Raw, raw, a worker killed | 8.66, 8.48, 8.74 | 8.73, 8.54, 8.37 | 0.99 | 0.9, missed |

The job of 4.62 s has 0.19 s of planning, which waits for joining workers, 0.20 s of sampling, 1.89 s of maps, 0.09 s
of rebalancing, 1.94 s of reduces and 0.22 s of commit. 25 of the 32 cores are busy on average. Its CPU time, with the
store's, would fill 3.6 s; at the best known 3.7 CPU s/GB the limit is 2.8 s. In the raw job, MinIO takes more CPU
time than the workers. `dataset sync` and the two other payloads were not timed at this size.

## After the second speed work

Questions for a cluster of 128 hosts. The coordinator's waits and the reducers' small slices were shortened on one machine and on 32 VMs, but both grow with the host count: what remains of the 8 s of waiting and of the 20 s of reduces with 1,000 workers? What does the silent loss of a host, or of a quarter of the worker hosts, cost at that size?

Commit c0d1e2e0 against fdb44889, on a third cluster: GET 129, exchange 124 and PUT 94 MB/s. The transfers take 18.5 s and the computation 7.4, so **the limit is 26 s**. The builds alternated, with a worker killed at 70%, and every output was verified. The first job had a cold store cache.

| Build | Wall s | Over the limit | Workers' CPU s/GB | All CPU s/GB | Runs, GB |
|---|---|---|---|---|---|
| fdb44889 | 63.5, 48.6, 47.6 | 1.9 | 5.6 | 16.7 | 76 |
| c0d1e2e0 | 46.3, 44.1, 45.3 | **1.75** | 5.4 | 16.0 | 69 |

The gain is about 6% against the two warm runs. The job of 45.3 s:

| Phase | Start | Half done | 90% | Last | Workers | Store | Network | Disk wait | Idle, task waits | Idle, no task |
|---|---|---|---|---|---|---|---|---|---|---|
| List | 0 | | | 1.5 | 0 | 3 | 12 | 0 | 0 | 84 |
| Sample | 1.5 | 2.0 | 2.1 | 2.4 | 2 | 21 | 41 | 0 | 21 | 15 |
| Map | 2.4 | 14.5 | 14.5 | 15.1 | 28 | 16 | 39 | 0 | 11 | 7 |
| Rebalance | 15.1 | | | 17.3 | 6 | 2 | 9 | 0 | 0 | 82 |
| Reduce, with the kill | 17.3 | 35.6 | 36.0 | 37.7 | 37 | 8 | 45 | 0 | 7 | 3 |
| Read-back | 37.7 | 39.8 | 40.2 | 40.7 | 3 | 21 | 44 | 0 | 15 | 16 |
| Publish, from the 90% | 40.2 | | | 44.0 | 0 | 3 | 10 | 0 | 0 | 87 |
| Cleanup | 44.0 | | | 45.3 | 2 | 1 | 8 | 1 | 0 | 88 |

| Task | Count | Median s | Slowest 1% s | Slowest s |
|---|---|---|---|---|
| Sample | 1,000 | 0.4 | 0.8 | 1.0 |
| Map | 1,655 | 0.9 | 7.1 | 12.0 |
| Reduce | 2,004 | 4.1 | 8.9 | 15.2 |
| Recomputed segment | 18 | 2.1 | 3.6 | 3.6 |
| Read-back | 2,004 | 0.5 | 1.5 | 2.1 |

The last map was one gzip stream that took the whole phase, on a host at 0.85 of the median speed. That host also had the last reduce, 1.7 s after the 90%. The last read-backs were on hosts at 0.7.

One run of each further case, on the new build:

| Case | Wall s | What decided |
|---|---|---|
| `--compression columns --trust-upload-checksums`, a worker killed | 42.4 | 31 GB of output instead of 48, and no read-back. The commit still took 4.8 s. |
| Raw output with `--trust-upload-checksums`, a worker killed | 76.4 | 500 GB of PUTs. This was meant to be the row above; the benchmark had dropped the option. |
| The workers of 31 of the 125 hosts lost silently at 70% | 66.8 | 160 GB were mapped again, on three quarters of the hosts. No run storage was given. |
| One host lost silently at 70%, with its store server | 110.2 | For 40 s the hosts were under 25% busy. Reruns of 1 s took up to 56 s, and all reducers waited for them. That fits MinIO's stall on the lost server's erasure set; no request was traced. |

What stands in the way:

1. **The wait for the coordinator hardly shrank**: list, rebalance, publication and cleanup took 8.2 s, against 9.1 s in the old build's second run. [Its changes](coordinator-waits.md) and the smaller runs start the first reduce about 2 s sooner. Publication, from the last read-back, still takes 3.2 s. In samples of half a second, the coordinator never used over 0.75 of a core. The tunnel and the store server on its host used about as much again, so its listings and uploads are the next thing to trace.
2. **The reduce phase still takes 20 s**, with the cores 90% busy and over half of that in the network and the store. [Its profile](reduce-on-vms.md) is flat. A third less output gained 2 s.
3. **A lost store server** costs more than a quarter of the workers. Every reducer needs the few reruns whose input is on the stalled erasure set.

On 32 idle cores, commit e79f9284 against 1.3, three alternating runs: 5.11, 4.86 and 5.00 s against 12.43, 12.12 and 10.95 s with a kill, which is 0.41; 4.80 s without it; 5.45 against 10.02 CPU s/GB, which is 0.54. Both ratios are as before. The new features' costs and the faster sort seem to cancel; they were not measured apart on that machine.

## The released code

Question for a cluster of 128 hosts. Stalled reads now keep being hedged, and a rerun sends no HEAD request. On one machine that cut the time after the loss of a store server from 70 to 54 s. There the store has a single erasure set, which every request needs. With many sets and 1,000 workers, does a lost host still cost 65 s, and which requests wait? No smaller cluster has that many workers at their full memory.

This fourth cluster had GET 116, exchange 131 and PUT 85 MB/s, but was much slower under load than the third: the same build, 09429b22, took 20 to 23 CPU s/GB on all hosts instead of 16. The first jobs of the final code looked like a regression, so the plan of three lost hosts was dropped, and the two builds were alternated instead. Every output was verified. An asterisk marks a job with a cold store cache.

| Build | Fault at 70% | Wall s, in order | Map phase s | Workers' CPU s/GB |
|---|---|---|---|---|
| d9d6b491 | A worker killed | 71.7\*, 61.2 | 29.4, 20.6 | |
| d9d6b491 | A host lost with its store server | 96.3 | 27.7 | 6.6 |
| 09429b22, alternating | A worker killed | 94.3\*, 62.6 | 35.3, 21.7 | 7.0, 6.6 |
| d9d6b491, alternating | A worker killed | 71.7, 67.6 | 20.6, 28.4 | 6.8, 6.6 |

So most of the difference from 45 s is the cluster's. Two pairs with this spread cannot exclude a change of 10% in either direction. The cluster was given back after them.

The lost host cost about 28 s more than a killed worker, against 65 s before. These are single runs on different clusters. One PUT of the state log waited 26 s, and 46 read-backs waited 10 s for their backups. Both fit MinIO's own timeouts.

## The second night, the export and the faults

Questions for a cluster of 128 hosts. Release 2.0's times for a sync, an export, a lost host, a takeover and a mass loss
come from single runs without a trace. Which requests of the coordinator are on the critical path in each, and how long
does each take on a loaded store of eight erasure sets? Where do the export's 33 s before its reduces go? A latency proxy
counts round trips, but has neither those latencies nor a store that loses one server in 128. The costs in question grow
with the 2,004 ranges and 1,000 workers, so 16 hosts do not show them.

### Before

Commit 28969790, which has this round's first bug fixes, on a fifth cluster: GET 161, exchange 224 and PUT 110 MB/s. One run
of each case. The coordinator and the client reached the store through a proxy on their host that logged each request. That
host's two cores were saturated while it sent one request for each range, so the proxy may have lengthened those phases.

**The main job took 41.6 s, and its limit is 21 s**: 13.9 s of transfers and 7.4 of computation. It was verified.

| Phase | Start | Half done | 90% | Last | Workers | Store | Network | Disk wait | Idle, task waits | Idle, no task |
|---|---|---|---|---|---|---|---|---|---|---|
| List | 0 | | | 0.7 | 1 | 4 | 7 | 0 | 0 | 89 |
| Sample | 0.7 | 1.4 | 1.6 | 1.7 | 3 | 20 | 34 | 1 | 17 | 26 |
| Map | 1.7 | 15.0 | 15.1 | 15.2 | 28 | 20 | 37 | 0 | 9 | 5 |
| Rebalance | 15.2 | | | 17.0 | 6 | 2 | 7 | 0 | 0 | 84 |
| Reduce, with the kill | 17.0 | 34.2 | 34.7 | 35.5 | 36 | 9 | 44 | 0 | 8 | 4 |
| Read-back | 35.5 | 38.3 | 38.5 | 38.7 | 2 | 27 | 45 | 0 | 16 | 9 |
| Publish, from the 90% | 38.5 | | | 41.1 | 0 | 2 | 6 | 0 | 0 | 92 |
| Cleanup | 41.1 | | | 41.6 | 4 | 4 | 8 | 2 | 0 | 82 |

The last map was one gzip stream of 12.8 s, and the last reduces were on hosts at 0.8 to 0.9 of the median speed. A reduce took
3.7 s in the median and 8.8 s in the slowest 1%. The coordinator's requests took 15 to 50 ms on the idle store, a page of a
listing 100 to 450 ms, and a write of the state log under load up to 1.1 s.

**All cores together were busy for 30.9 of the 41.6 s, which is 0.74.** A target of 0.75 therefore needs every wait removed,
or fewer bytes on the wire. About half of the coordinator's waits were its own CPU time, not round trips: 0.8 s before the
seal's first request, and 0.4 s before it uploaded 20 MB of input descriptions and 15 MB of checksums for the commit.

**The export took 84.8 s, and its limit is 12 s**: 8.0 s of transfers, and 4.1 s for the 2.1 CPU s/GB of its workers. It was verified.

| Phase | Start | Half done | 90% | Last | Workers | Store | Network | Disk wait | Idle, task waits | Idle, no task |
|---|---|---|---|---|---|---|---|---|---|---|
| List | 0 | | | 10.8 | 0 | 2 | 7 | 0 | 0 | 90 |
| Search for the ranges, and seal | 11.1 | | | 34.9 | 1 | 22 | 33 | 0 | 0 | 44 |
| Reduce | 34.9 | 65.0 | 66.8 | 68.5 | 12 | 24 | 41 | 0 | 18 | 5 |
| Read-back | 68.5 | 69.9 | 70.2 | 70.4 | 2 | 21 | 41 | 0 | 14 | 22 |
| Publish, from the 90% | 70.2 | | | 84.2 | 0 | 2 | 7 | 0 | 0 | 90 |
| Cleanup | 84.2 | | | 84.8 | 1 | 2 | 10 | 0 | 0 | 88 |

A reduce took 7.1 s in the median and 11.6 s in the slowest 1%. The last ones were ordinary reduces that started at 60 s, on hosts
of median speed. The 2,004 HEAD requests took 9, 14 and 11 s, in the listing, the seal and the commit. The searches moved 70 GB
between hosts, and the reduces 218 GB for 48 GB of input and 64 GB of output with parity: MinIO reads a whole erasure block of
1 MiB from 12 hosts for each small GET. So a wrong guess was that only latency decides a merge; the cores were 75% busy. The
scheduler called 177 healthy workers far slower than the others.

| Further case | Wall s | What decided |
|---|---|---|
| A second night, a worker killed; verified | 85.0 | The seal took 32.5 s to sample the previous night. The client needed 5.4 s before the job, and 2.9 s after it. |
| A host lost with its store server | 66.8 | One PUT of the state log took 23.5 s, and the cores idled for 19 s. Then 59 read-backs hung for 10 s. |
| The leader and the workers of eight hosts lost | 58.9 | The cores idled for 9 s after the takeover, and for 6 s in the commit. |
| 480 workers lost in six steps, with `--run-storage` | 92.0 | No run was stored, 335 GB were mapped again, and each step idled the cores for about 5 s. |

The three fault cases were not verified. The cluster was held for 16 minutes, 70 core-hours.

### After the first changes

Question for 128 hosts: with the per-range requests, the small reads and the store's timeout changed, what decides each of these cases now,
and what decides a CSV night? Each change was developed behind a proxy or in the simulator, and the first run showed that both miss the store's CPU time.

That was commit f44e16cb, on a sixth cluster: GET 103, exchange 163 and PUT 81 MB/s. One run of each case, behind the logging proxy.

| Case | Wall s | What it showed |
|---|---|---|
| The main job | 59.4; release 2.0 took 57.8 | No gain. Concurrent pages of 350 keys made each listing twice as slow, and were replaced. |
| A second night | 84.1 | The seal fell from 32.5 to 6.6 s, of which 2.7 were the coordinator's CPU time. One host ran at half speed. |
| Its export | 46.3 | No search, and less than half of the hosts' CPU time. Two needless listings of its input were then removed. |
| A lost host, with `MINIO_CONN_USER_TIMEOUT=3s` | 67.9 | The setting was [withdrawn as a default](lost-store-server.md#the-stores-tcp-timeout). |
| 480 workers lost in six steps, the first two early enough to start uploads | 191.6 | The reduces read run storage for 122 s, at 50 CPU s/GB on all hosts. Bug 778 stays open. |
| 409 GB of CSV, as a first sync | 111.4; release 2.0 took 155.7 | Runs of 70 GB instead of 225. The workers take 17.9 CPU s/GB instead of 22.5. |
| Its export | 56.3; release 2.0 took about 320 | A merge instead of a shuffle |

The syncs and the new exports were verified. The cluster was given back as the old CSV export ended, so that one was not: its time is
83 s before the job, from the coordinator's log, and 235 s of the job.

### Old against new

Question for 128 hosts: what does each case take beside release 2.0, alternately on one cluster and verified? The two earlier clusters differ by 40%, and
the second had a host at half speed, so their runs cannot be compared. The targets are stated for 1,000 workers.

The comparison ran on a seventh cluster, the slowest: GET 61, exchange 98 and PUT 51 MB/s. The hypervisor stole 7% of the median host's time,
and 25 to 59% on ten hosts. The new build is decab51f, and 3af3bab8 for the last two rows. Every output in this table was verified.

| Case | Release 2.0, s | New, s | Ratio | Target |
|---|---|---|---|---|
| The main job, a worker killed | 67.6, 66.8, 72.8 | 62.5, 91.6, 59.0 | 0.92 | 0.75, **missed** |
| A second night, a worker killed | 163.3 | 81.3, 78.8, 72.7 | 0.48; 1.26 of the new `submit` | 1.1, **missed** |
| Its export | 169.9 | 53.4, 42.8, 51.8 | 0.305 | 0.3, **missed** within the noise |
| A host lost with its store server | 100.3 | 99.8 | 0.99 | 0.7, **missed** |
| The leader and the workers of eight hosts lost | 108.0 | 78.4 | 0.73 | 0.8, **not shown** |

- The old takeover was the cluster's first job, and its maps took 45 s against 24, before any fault. From the fault to the end it took 40 s against 32.
- In the main job of 91.6 s, the hypervisor took 70 to 89% of the coordinator's host for 15 s of the commit, and 415 workers reconnected.
- The main job's gain is mostly in the map phase, whose code did not change: 23.4, 20.7 and 31.1 s against 20.3, 25.1 and 19.0. Listing, rebalancing and
  cleanup together took 6.3, 6.7 and 5.4 s against 5.3, 4.3 and 5.4. **So about 1 s of the 5 is shown to be the changes'.**
- One further new second night was lost, when the benchmark's own connection to a host timed out after the job. Its job had taken 75 s.
- The mass loss has no pair on one cluster, and neither has a hot key with half of the records, 50,000 files or 31 nights. Those ran only
  behind a proxy or in the model: [overlapped-waits](overlapped-waits.md), [dataset-requests](dataset-requests.md), [merge-speed](merge-speed.md).
  Those entries and [row-codec](row-codec.md), [coordinator-cpu](coordinator-cpu.md) and [lost-workers](lost-workers.md) have each change's own gain.

**The main job of 62.5 s has a limit of 42 s**: 34.2 s of transfers at this cluster's rates, and 7.4 of computation.

| Phase | Start | Half done | 90% | Last | Workers | Store | Network | Disk wait | Idle, task waits | Idle, no task |
|---|---|---|---|---|---|---|---|---|---|---|
| List | 0 | | | 1.8 | 0 | 3 | 14 | 0 | 0 | 82 |
| Sample | 1.8 | 3.1 | 3.5 | 4.4 | 1 | 14 | 30 | 0 | 29 | 26 |
| Map | 3.4 | 20.8 | 21.0 | 23.8 | 23 | 13 | 36 | 0 | 15 | 12 |
| Rebalance | 23.8 | | | 26.6 | 4 | 1 | 11 | 0 | 0 | 84 |
| Reduce, with the kill | 26.6 | 49.1 | 49.4 | 53.2 | 35 | 7 | 42 | 0 | 12 | 4 |
| Read-back | 53.2 | 57.7 | 58.4 | 61.3 | 2 | 12 | 32 | 0 | 26 | 27 |
| Publish, from the 90% | 58.4 | | | 61.8 | 1 | 2 | 13 | 0 | 1 | 84 |
| Cleanup | 61.8 | | | 62.5 | 3 | 4 | 19 | 2 | 0 | 72 |

A map took 1.0 s in the median and 11.9 s in the slowest 1%, and a reduce 4.9 and 12.9 s. The same two hosts, at 0.53 and 0.74 of the median
speed, ended both phases: with a gzip stream of 18 s each, and with reduces of 7 s.

**The export of 53.4 s has a limit of 24 s**: 19.5 s of transfers, and 4.4 for its workers' 2.3 CPU s/GB. All hosts took 13.4 CPU s/GB, against 39.7 for release 2.0.

| Phase | Start | Half done | 90% | Last | Workers | Store | Network | Disk wait | Idle, task waits | Idle, no task |
|---|---|---|---|---|---|---|---|---|---|---|
| List | 0 | | | 3.5 | 1 | 2 | 12 | 0 | 0 | 86 |
| Seal | 4.3 | | | 6.2 | 2 | 1 | 13 | 0 | 0 | 84 |
| Reduce | 6.2 | 41.4 | 42.3 | 44.6 | 12 | 13 | 33 | 0 | 38 | 5 |
| Read-back | 44.6 | 49.6 | 50.6 | 51.8 | 2 | 13 | 36 | 0 | 28 | 21 |
| Publish, from the 90% | 50.6 | | | 52.7 | 1 | 2 | 12 | 0 | 0 | 85 |
| Cleanup | 52.7 | | | 53.4 | 1 | 1 | 11 | 0 | 0 | 87 |

A reduce took 6.4 s in the median and 28 s in the slowest 1%. The last one ran for the whole phase on a host at 0.56 of the median speed.

### What stands in the way

1. **The cores' work.** The main job kept them busy for 74% of release 2.0's time on the fastest cluster, and two thirds of that is the store and the
   tunnels. No change removed a byte from its 320 GB on the wire. The target of 0.75 leaves no time for any wait.
2. **Slow hosts.** On the two slower clusters, the last 10% of the hosts needed 2 to 25 s more for their maps, with the longest gzip streams. A backup starts
   only if the rest of an attempt exceeds the median time of its size. That median comes from full hosts, while a backup on an idle one ran seven times as
   fast as the original: 3.3 s against 23. Estimating a backup's time from idle hosts would save about 4 s there. It was not tried.
3. **A slow host's store server** slows every request to its erasure set, probably: 38% of the export's cores idled with a task that waited for the store. More
   reduces for each core were not tried.
4. **The coordinator's serial phases** still take 5 s with sampling's 1.6 on top, and publication up to 3. Sampling and the six to nine rounds of rebalancing are unchanged.
5. **A lost host** stalls MinIO for 20 to 30 s. The setting that shortens this is unsafe before its release of October 2025.
6. **Run storage** is read in small pieces, which cost MinIO a whole erasure block each (bug 778).
7. **A sync** makes about 45 round trips more than `submit`: 5.1 s before its job against 1.8, and 2.4 s after it against 0.7.

The four clusters cost 524 core-hours.
