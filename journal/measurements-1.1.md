# Measurements up to release 1.1

The full tables behind `docs/performance.md` at release 1.1, with the comparisons against 1.0 and the
baseline. F is the cluster's floor, which that page defines.

## One machine

Figures are medians of three alternating runs, with the worst in parentheses, unless stated. The
machine is a KVM guest with 32 AMD EPYC cores, 125 GiB of memory and one ext4 disk, on a host with
other tenants. Records have 100 bytes and workers 256 MiB. `bench/run.py` sorts stably and checks
each output with a program that shares no code with rangesort. Wall time is that of `submit`. CPU
time covers all processes and the kernel. Tables that compare with release 1.0 are of commit
`1d7a5c1`, with the first output of each version checked. The tables of peers, floors and faults are
of 1.0 or earlier. The baseline is commit `eb38a5b`.

The *floor* copies the data to scratch and then to durable output, without sorting.

| Regime | Limit | Floor |
|---|---|---|
| CPU-bound | Two copies through the kernel | 1.2 CPU s/GB |
| Disk-bound, runs fit in the page cache | One read and one write at 4.2 GB/s | 0.48 s/GB |
| Disk-bound, runs do not fit | Two reads and two writes | 0.95 s/GB at that speed |

### All cores busy: 20 GB in tmpfs, 32 workers

`bench/run.py all-cores --repeats 5 --floor --binary RELEASE_1_0 --binary build/rangesort`, after
writing and deleting 96 GB in `/dev/shm`, because a virtual machine's first use of memory is slow.
With several binaries, the last line is the mean ratio of their times in each round, with its
standard error.

| `--distribution` | Wall s | CPU s/GB | 1.0: wall s | 1.0: CPU s/GB | Speed / 1.0's |
|---|---|---|---|---|---|
| `scan-events` | 3.26 (3.36) | 4.58 (4.80) | 3.90 (3.99) | 5.89 (6.04) | 1.20 ± 0.01 |
| `uniform` | 3.52 (3.64) | 4.92 (5.18) | 4.21 (4.29) | 6.93 (7.04) | 1.19 ± 0.02 |

The limit is the memory, at about 107 GB/s: a scan event causes an estimated 1,200 bytes of traffic,
or 3.6 CPU s/GB. `build/bench/micro/scaling_benchmark` measures that limit. Files on tmpfs get huge
pages on Linux 6.1 or later, unless `/sys/kernel/mm/transparent_hugepage/shmem_enabled` is `deny`.
They can be slower on a virtual machine that returns free memory to its host.

### CPU-bound: 4 GB in tmpfs, 4 workers on 4 cores

`bench/run.py cpu-bound --peer spark --peer duckdb`, on random text. The peers do not sort stably,
and Spark's start-up is excluded.

| | Wall s | CPU s/GB | Time / rangesort's |
|---|---|---|---|
| rangesort | 2.70 (4.79) | 2.64 (4.72) | |
| Floor | 1.25 (1.31) | 1.21 (1.27) | 0.46 |
| DuckDB 1.5.1 | 13.2 (21.8) | 11.5 (15.8) | 4.9 |
| Spark 4.1.2 | 26.8 (27.5) | 25.2 (25.9) | 9.9 |

| `--distribution` | Wall s | CPU s/GB | 1.0: wall s | 1.0: CPU s/GB |
|---|---|---|---|---|
| `text` | 2.15 (2.38) | 2.09 (2.31) | 2.60 (2.66) | 2.57 (2.60) |
| `scan-events` | 2.63 (2.73) | 2.55 (2.63) | 3.11 (3.13) | 3.03 (3.05) |

### Disk-bound: 10 GB of random text, 32 workers, cold cache

`bench/run.py disk-bound --fault kill:reduce:0.1 --peer spark`. The fault kills one worker early in
the reduce and deletes its scratch. Spark loses one of its 8 executors at the same fraction of its
wall time.

| | Wall s | Wall s with the kill | CPU s/GB |
|---|---|---|---|
| rangesort | 5.40 (5.78) | 6.02 (6.15) | 3.77 (3.86) |
| Baseline | 6.56 (15.2) | 5.90 (6.16) | 5.52 (8.71) |
| Floor, only scratch cached | 5.19 (5.45) | | 0.92 (0.99) |
| Floor, buffered | 5.74 (5.94) | | 1.18 (6.69) |
| Spark 4.1.2 | 37.1 (39.3) | 31.3 and 36.6 | 50.7 (52.5) |

rangesort takes 1.04 times the floor's time, and 1.16 times with the kill. Spark varies widely. Its
fastest complete run took 24.4 s, 4.5 times rangesort's median. Its third run with a kill has no
figure, because the sort ended before the kill at 20.5 s, with the output not yet durable.

| Without a fault | Wall s | CPU s/GB | 1.0: wall s | 1.0: CPU s/GB |
|---|---|---|---|---|
| `disk-bound` | 5.34 (7.20) | 3.27 (3.29) | 5.30 (18.4) | 3.56 (3.73) |
| `scan-events`: 20 GB, 8 workers | 24.9 (32.5) | 3.28 (3.31) | 28.7 (36.8) | 3.68 (3.73) |

The first run after the input is generated often writes several times more slowly on this machine,
even if it is the floor. That run was the baseline's, or 1.0's. All runs of `scan-events` wrote
slowly, so their wall times do not separate the versions.

`bench/run.py capped-cache` limits processes and page cache to 10 GiB, so runs are read from disk.

| | Wall s |
|---|---|
| rangesort | 27.6 (43.4) |
| Floor, direct I/O | 22.6 (23.9) |

### Threads or processes: 10 GB of scan events in tmpfs, 16 cores

`bench/run.py one-worker --directory /dev/shm --cache warm --cores 16`

| | Wall s | CPU s/GB | 1.0: wall s | 1.0: CPU s/GB |
|---|---|---|---|---|
| One worker, 16 threads, 4 GiB | 2.79 (2.80) | 3.52 (3.72) | 2.91 (2.96) | 4.09 (4.13) |
| 16 workers, one thread and 256 MiB each | Not measured | | 2.74 (2.86) | 4.09 (4.33) |

### Memory and a lost worker: 20 GB of scan events, 8 workers

`bench/run.py scan-events --fault kill:reduce:0.3`, one run each.

| | Peak worker RSS | Peak scratch / input | Maps rerun after the kill |
|---|---|---|---|
| rangesort | 225 MiB | 0.17 | 32 of 256 |
| Baseline | 241 MiB | 0.17 | 30 of 240 |

### 1,000 workers: 10 GB of scan events, 32 MiB each, cold cache

`ulimit -Sn 1024; bench/run.py many-workers`, and the same with `--workers 32 --memory 256MiB`.

| Workers | Wall s | CPU s/GB | Peak worker RSS | 1.0: wall s | 1.0: CPU s/GB |
|---|---|---|---|---|---|
| 1,000 | 6.95 (7.03) | 6.50 (6.66) | 40 MiB | 8.52 (25.4) | 9.56 (10.8) |
| 32 | 4.82 (7.49) | 3.37 (3.44) | 222 MiB | 4.96 (16.7) | 3.79 (3.92) |

1,000 workers take 1.44 times as long as 32, which misses the target of 1.25. On 1.0 they take 1.72
times as long. No worker was lost, and none of the 1,000 repeated a task.

### Cost of faults on one machine: 100 workers

`bench/run.py fault-costs --floor --fault kill:map:0.2` sorts 10 GB on workers of 32 MiB. Each has
its own host name and 3.2 MB/s of disk, so that none can use the capacity of another. Early is
`map:0.2`, middle `reduce:0.1` and late `reduce:0.7`. A killed worker loses its scratch.

Each figure is one run, and the noise exceeds the smaller targets: four fault-free runs took 69, 77,
82 and 88 s. Extra time is relative to the fastest. For a fault in the reduce phase, it leaves out
the variation of the earlier phases.

| Fault | Early | Middle | Late | Target |
|---|---|---|---|---|
| One worker killed | 14% | 10% | 11%, 19% | 3% |
| One paused | 13% | 14% | 12% | 8% |
| One at a twentieth of its speed | 14%, 70% | 13% | 36%, 43% | 10% |
| Ten killed | 28% | 142% | 21% | 25% |

All four miss their targets. A fault costs one or two task durations, and a task here takes
6.3 s, or 9% of the job. After a late slowdown, the output is published 14 to 16% late, and `submit`
then waits for the cleanup. In the run of 70%, the backups blocked until the slow worker's read of
the same input ended. In that of 142%, on a machine overloaded by other work, 2,170 maps were rerun
instead of about 100.

With `--worker-bandwidth 0 --cores 1 --size 7GB --memory 20MiB --cache warm --directory /dev/shm`,
the workers share one core, so the last tasks run faster. Fault-free runs take 45.1 to 45.9 s, but
80 to 82 s as the first job of a new VM. Late is `reduce:0.6`.

| Fault | Early | Middle | Late | In the last seconds |
|---|---|---|---|---|
| One worker killed | 12% | 0% | 4% | 26% |
| One paused | 15% | 7% | 6% | 20% |
| One at a twentieth of its speed | 15% | 5% | 2% | 27% |
| Ten killed | 16% | 11% | 11% | |

The runs of a column were concurrent and share their noise. Those of the last column were already 6
to 10% behind before the reduce phase.

### Other commands: 5 GB of scan events, cold cache

`bench/commands.py --size 5GB`, for one version after the other.

| Command | Time | 1.0 | Storage alone |
|---|---|---|---|
| `generate` | 1.73 (1.80) s | 1.72 (1.77) s | 1.28 (1.39) s |
| `verify`, which reads input and output | 2.54 (2.57) s | 2.55 (2.69) s | 2 x 1.25 (1.32) s |
| `read` | 1.31 (1.35) s | 1.75 (1.77) s | 1.25 (1.32) s |
| `read --prefix` of one parcel, slowest of 20 | 14 (154) ms | 8.5 (168) ms | |
| `sort` of 1 MB, start-up included | 70 (74) ms | 69 (84) ms | |

A lookup is slower than on 1.0. It now reads and checks a whole block for each probe.

### Readers: 20 GB of scan events, and 10 MB of late records spread through them

`build-tools/arrow/bin/python bench/read_output.py DIRECTORY`, on 32 AMD EPYC cores. GB/s of records
from the page cache to `/dev/null`: the median of three runs, and the worst in parentheses. The
columns are four `text` fields that cover the payload.

| Reader | Cores | One output | Merged with the late records |
|---|---|---|---|
| `read` | 8 | 18.3 (16.4) | 20.1 (18.2) |
| `read`, through a pipe | 8 | 1.8 (1.8) | 2.2 (2.1) |
| `read --format csv` | 8 | 3.0 (2.9) | 4.2 (4.0) |
| `read --format csv` with columns | 8 | 3.4 (3.1) | 3.5 (3.0) |
| The same, through a pipe | 8 | 0.95 (0.91) | 0.89 (0.89) |
| `read_batches` with columns | 1 | 1.35 (1.31) | 1.29 (1.21) |

Sorting only the late records, with `--exclude-sorted`, takes 0.10 (0.10) s. This figure and the
lookups are from four runs of commit `1d7a5c1`.

| Lookup of one parcel, cold cache | Median of 40 | Slowest of 160 | Slowest when repeated from the cache |
|---|---|---|---|
| `read --key` | 12 (13) ms | 47 ms | 42 ms |
| Python, with opening the output | 5.9 (7.2) ms | 412 ms | 328 ms |
| Disk alone: ten random reads of 64 KiB | 1.8 (1.8) ms | 2.7 ms | |

Each reader's slowest times come from one run; in the other three, no lookup took over 15 ms. Cached
lookups stalled too, so disk reads do not explain the stalls. Their cause is unknown.

### Compressed output

`bench/compressed_output.py DIRECTORY`, on 8 AMD EPYC cores with a cold cache: the median of three
runs, and the worst in parentheses. Sorted scan events compress 9.7-fold, for 1.3 CPU s/GB.

| Command | Raw | `--compression zstd` |
|---|---|---|
| `generate`, 5 GB | 1.4 (1.6) s | 2.4 (2.4) s |
| `verify --output-only`, 5 GB | 1.3 (1.4) s | 0.8 (0.9) s |
| `read`, 20 GB | 5.0 (5.0) s | 3.0 (3.3) s |
| `read --key` in 20 GB, and the slowest of 60 | 12 (52) ms | 11 (17) ms |

## Cluster

`bench/run_cluster.py --size 500GB --worker-hosts 125 --distribution scan-events` on 128 VMs of 2
cores and 8 GiB. Each VM runs one MinIO server, and 125 of them run 8 workers of 256 MiB. Traffic
passes through tunnels that use the VMs' cores, so the jobs are bound by CPU. The records are scan
events, and F is that of the raw records: 61.8 s, from 160 MB/s of GET, 172 of exchange and 118 of
PUT for each VM.

Figures are the median (worst) of three verified runs of commit `fa7a6e2`. Those of the first two
rows alternated.

| Input, output | Wall s | Wall / F | Target | Map s | Reduce s | Peak worker RSS |
|---|---|---|---|---|---|---|
| Raw, raw | 80.7 (86.1) | 1.31 | 1.3 | 29.3 | 44.3 | 223 MiB |
| The same with release 1.0 | 110.8 (125.0) | 1.79 | | 35.4 | 65.1 | 218 MiB |
| Raw, zstd; one run | 54.0 | 0.87 | 0.9 | 28.8 | 19.9 | 248 MiB |
| zstd, zstd | 50.2 (52.3) | 0.81 | 0.7 | 22.9 | 19.5 | 249 MiB |

The first and last rows miss their targets. Listing, measuring, sampling, the commit and the cleanup
take 5 to 8 s. The shuffle is compressed 5.4-fold. `verify` takes about 60 s.

On 16 such VMs with `--size 62.5GB --page-cache 128MiB --scratch-reads 600`, commit `2045d4d` takes
66.2 (67.6) s and reruns no map. One run of release 1.0 took 151 s and reran 1,507.

### Faults at 1,000 workers

These figures and those of the next section are single runs of release 1.0, on another cluster of
such VMs. Faults start during the reduce phase, except for the slow worker, and affect workers
that hold runs. Re-executed bytes include backup attempts.

| Data | Fault | Wall s | Re-executed GB | Stall of the store |
|---|---|---|---|---|
| 500 GB | None | 156 | 7.4 | |
| | One worker killed with its scratch | 157 | 12.5 | |
| | One VM destroyed | 164 | 11.2 | Not measured |
| 100 GB | None, two runs | 39, 37 | 0, 0.2 | |
| | One worker killed with its scratch | 38 | 4.6 | |
| | One worker paused | 34 | 0.5 | |
| | One worker at a twentieth of its speed, from the map phase | 37 | 0.4 | |
| | 100 workers killed with their scratch | 41 | 42.5 | |
| | One VM cut off for 60 s | 91 | 2.1 | PUTs from healthy VMs hung for 60 s |
| | The coordinator's VM destroyed; the standby takes over | 105 | 0 | The takeover took 71 s, of which its PUT waited at least 37 s |

### Data larger than memory

100 GB of scan events on 32 workers, one per VM, is 11.6 times their memory. With each worker and
its page cache limited to 320 MiB, the job took 62 s. The worker that was inspected wrote 674 MB of
runs to its disk and read 673 MB back.

## Projection

These are not measurements. `build/tests/simulation/projection` runs the real scheduler and planner
at full task counts against a cost model. It charges for CPU, links, seeks and each request, and
follows batches, the sweep and the page cache. Keys are uniform. Tests keep it within 15% of three
jobs of 500 GB on 128 VMs, with one set of unit costs, of which two are fitted:

| `--measured` | Workers | Measured s | Projected s |
|---|---|---|---|
| `small-workers` | 1,000 of 256 MiB | 76 | 82 |
| `large-workers` | 125 of 2 GiB | 75 | 79 |
| `capped-cache` | 1,000, with 128 MiB of page cache and 150 reads/s per VM | 84 | 82 |

Each is one run on a cluster with an F of 70 s. Those jobs are bound by CPU, and the model of hard disks has not been compared with any. With the
capped cache it reads each stored byte 1.4 times, where the VMs read it 3 to 4 times.

Below, a host has one worker of 24 GiB, 32 GB of memory, 16 cores, four disks of 150 MB/s and 8 ms,
and links of 1 GB/s. Records are incompressible, and the store is never the limit.

| Data | Hosts | Case | Time | Store: GET, PUT in GB/s | Scheduler CPU | Peak RSS |
|---|---|---|---|---|---|---|
| 40 TB | 250 | | 14.3 min | 120, 83 | 7 s | 0.8 GiB |
| | | Three workers die with their disks | 14.6 min | 120, 80 | 7 s | 0.8 GiB |
| | | Runs compress as scan events do | 6.8 min | 240, 200 | 5 s | 0.8 GiB |
| | | `--ranges 2000` | 58 min | 120, 13 | 17 s | 0.3 GiB |
| | | 2 cores, 6 GiB, one disk, 125 MB/s | 87 min | 30, 15 | 21 s | 1.0 GiB |
| 400 TB | 1,000 | Calculated | Over 2 days | | | |
| | | Without the first limit below | 2 h 14 min | 520, 56 | 541 s | 1.1 GiB |
| | | Without both | 34 min | 520, 340 | 142 s | 1.1 GiB |

Store rates are means over a phase. At 40 TB they are 1,900 GETs of 64 MiB and 23 PUTs of 3.6 GB a
second, and each worker needs 160 GB of scratch. The scheduler's figures exclude the coordinator's
sockets and TLS, and include the model's memory. Its longest event takes 1.2 s, and 3 s at 400 TB.

The first row reads the runs once; each further read would add 7 minutes. Two limits cause such reads:

- Counting records at a new cut reads a block of every run, on one thread of each holder. A
  rebalancing round with thousands of cuts takes 28 minutes at 40 TB, where only uneven keys need
  one. At 400 TB the sample is too small even for uniform keys, and 18 holders count at a time.
- A reducer waits at no more than 256 holders. With 1,000, the runs are read 3.6 times.

`projection.md` has the parameters and the known errors.

## Skewed input

`bench/skew.py` repeats all of these, verifies each output and names each missed target. The
machine is a 32-vCPU AMD EPYC VM, with input, scratch and output on a tmpfs unless stated.

Each distribution has 2 GB, and runs on 4 workers of 256 MiB and on 8 of 16 MiB. Times are relative
to scan events, which took 1.13 s and 1.10 s. They come from one run; in parentheses is another on
a contended host (1.36 s and 1.95 s). Equal runs differ by about 0.2 s, so ratios from 0.8 to 1.2
show no difference. The other columns are maxima.

| Distribution | Time, 256 MiB | Time, 16 MiB | Largest range / mean | RSS in MiB, 256 / 16 | Scratch / input |
|---|---|---|---|---|---|
| scan-events | 1.00 (1.00) | 1.00 (1.00) | 1.075 | 210 / 28 | 0.246 |
| uniform | 0.85 (1.10) | 1.08 (1.02) | 1.094 | 212 / 28 | 1.005 |
| zipf | 0.88 (0.84) | 1.00 (0.82) | 1.100 | 218 / 28 | 0.201 |
| hot-parcel | 1.04 (0.82) | 0.88 (0.55) | 1.063 | 212 / 27 | 0.150 |
| hot-key | 1.20 (0.85) | 0.88 (0.60) | 1.063 | 212 / 28 | 0.141 |
| single-key | 0.78 (0.67) | 0.70 (0.50) | 1.001 | 206 / 27 | 0.026 |
| sorted | 0.93 (0.92) | 0.98 (0.56) | 1.030 | 210 / 27 | 0.143 |
| reversed | 0.72 (0.68) | 0.77 (0.47) | 1.030 | 210 / 28 | 0.143 |
| clustered | 1.00 (0.74) | 0.82 (0.47) | 1.063 | 214 / 27 | 0.141 |
| long-prefix | 1.06 (0.96) | 1.10 (0.73) | 1.080 | 210 / 30 | 0.127 |
| duplicates | 0.97 (1.27) | 0.96 (0.81) | 1.082 | 212 / 27 | 0.269 |
| mixed-keys | 1.25 (1.05) | 1.07 (0.70) | 1.092 | 216 / 28 | 0.306 |
| failed-reads | 1.15 (0.86) | 0.91 (0.63) | 1.081 | 212 / 28 | 0.229 |
| replayed-batch | 0.93 (0.94) | 1.14 (0.67) | 1.078 | 210 / 27 | 0.247 |
| reset-clock | 1.06 (1.05) | 1.18 (0.76) | 1.082 | 210 / 28 | 0.274 |
| giant-shipper | 1.07 (0.90) | 0.96 (0.60) | 1.085 | 212 / 27 | 0.179 |
| small-files | 1.08 (1.19) | 1.42 (0.73) | 1.082 | 211 / 28 | 0.246 |
| tiny-records | 2.66 (2.95) | 2.07 (1.54) | 1.059 | 214 / 27 | 1.013 |
| large-records | 0.55 (0.69) | 0.97 (0.38) | 1.098 | 209 / 25 | 1.005 |

`tiny-records` has 12.5 times as many records as scan events, and `small-files` has 20,000 files.

| Case | Result |
|---|---|
| 500 MB of each distribution on four clusters of 3 to 13 workers and 16 to 256 MiB; two with all sampled keys equal, one with a worker killed | The four outputs have the same CRC-32. Largest range 1.098, or 1.132 for `large-records` at under 10,000 records per range. |
| 10 GB as 100,000 small files and one of 5 GB, 4 workers, medians of 3 | 6.65 s against 5.30 s for scan events. Reading the files on one thread takes 2.0 s longer. |
| 8.4 GB on one worker of 16 MiB (500 times its memory), three passes | Scan events, `uniform` and `hot-key`: largest range 1.096, RSS 35 MiB, scratch 1.004. |
| 1 GB and 10 GB on disk, 4 workers, memory and page cache capped at 1,280 MiB, medians of 3 | 0.85 s (0.79 to 0.94) and 6.68 s (6.68 to 22.7, the first run): 7.9 times. They take 3.4 and 3.2 CPU seconds per GB. |
