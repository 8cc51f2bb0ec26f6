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
