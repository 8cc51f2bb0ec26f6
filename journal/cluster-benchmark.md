# The cluster benchmark

## Problem

A measurement on VMs took a start script, three runs of `cluster_floor`, a job script and a fault
script, each started by hand. Nothing alternated two builds, and nothing showed which resource a
phase left idle.

## Choices

- **Every host runs the same program**, and they meet at barriers. Only measurements cross the
  network, so no host needs a remote shell or an agent.
- **New processes for each job.** Peak RSS and worker health then belong to one job. Starting and
  stopping 128 workers on 16 VMs takes about 2 s.
- **Each host deletes its own shards** of an output. MinIO answers DELETE by moving files to a trash
  directory that it empties later, possibly in a timed job, and a VM's disk holds few outputs.
- **The page cache is cut back periodically.** A constant cgroup limit covers process memory too, so
  a build that touches less memory would get more cache. Following the RSS with a constant margin
  risks an OOM kill when it grows. Lowering the limit and lifting it at once only reclaims: with a
  cap of 128 MiB, the mean in the reduce phase was 129 MiB, against 594 without one.
- **Scratch reads are counted at the disk**, by the workers' `blkio` cgroup. The counters in
  `/proc/PID/io` would mix them with cache hits and with reads of other descriptors.

## First results

Commit cf90d87 on 16 VMs of 2 cores, 128 workers of 256 MiB, 62.5 GB of scan events; one run each.
GET, exchange and PUT ran at 174, 309 and 127 MB/s per VM, so F was 22.5 + 2.2 + 30.8 = 55.4 s.

| Limits per VM | Wall s | / F | Map, reduce s | Reruns of 896 maps | Mean scratch read | Worker CPU s/GB |
|---|---|---|---|---|---|---|
| None | 80 | 1.45 | 37, 40 | 0 | 17 KiB | 5.3 |
| 128 MiB of page cache, 600 scratch reads/s | 151 | 2.72 | 28, 120 | 1,507 | 18 KiB | 12.6 |

Without limits, the CPUs were 83% busy in the map phase and 89% in the reduce phase. The workers
took only 12 and 14%, and MinIO 28 and 21%; the rest is outside both, presumably the network
tunnels. The first job's map phase read its input from disk, and the second's from the store's page
cache, so compare builds only in alternation.

With 15 GB of uniform records, destroying one VM in the reduce phase gave 80 s, or 5.1 F. That phase
took 73 s with the CPUs 27% busy, and most task time was spent waiting for PUTs.

## Depot files and cases

Equal files from `generate` hid the cost of large streams and of ids that drift, and each compressed
or full-size measurement needed its own scripts.

- **Sizes** are the fourth power of a golden-ratio sequence. That gives 5 MB to 1.2 GB with a mean
  of 250 MB, and about equal bytes in each hour. A smaller dataset has fewer files, not smaller
  ones, down to 32 files. An hourly dataset has the same number of files, not 24 times as many.
- **Compression** by `gzip` and `zstd` is 4.2-fold and 4.1-fold on one file of 223 MB. Each host
  generates its `--shard` on its own disk, so no raw record crosses the network. For 8 GB on 8 VMs
  of 2 cores, raw files took 19 s, `zstd` 17 s and `gzip` 57 s. The largest file sets the last.
- **An hour's files arrive** by leaving `--exclude`. Uploading them between preparations would
  repeat the compression for every job, and MinIO has no rename.
- **`counter-ids`** has groups of 10 consecutive ids with one shipper. A file of 2.5 GB compresses
  49.8-fold, for 0.9 CPU s/GB with generation. At 4 GB, the output compresses 43-fold and the runs
  27-fold. Eight VMs of 2 cores generated 200 GB in 23 s.
- **A lost host** is a routing rule that drops the product's packets, and then a kill. A kill alone
  closes connections, which tells peers at once. Destroying a VM cannot be repeated, and leaves the
  store degraded for later jobs. The rule has not been timed against a destroyed VM.
