# Measurements before the release of 2.0

The whole of `docs/performance.md` at commit 09429b22. The manual now keeps only the figures of 2.0; those of earlier releases, the faults on VMs and the calibration of the cost model stand here.

Each figure names the release that it was measured on, which includes that release's development commits. Figures are the median of three runs, with the worst in parentheses, unless stated. Records have 100 bytes and workers 256 MiB. Sorts are stable, and their outputs are checked. Figures of 1.2 and earlier, and the projection, lack the commit's read of the whole output. `journal/measurements-1.1.md` in the source has older and fuller tables.

## Cluster

128 VMs of 2 cores and 8 GiB each run one MinIO server. 125 of them also run 8 workers. Traffic passes through tunnels that use the VMs' cores, so the jobs are bound by CPU.

```sh
bench/run_cluster.py --host-index 0 --directory /mnt/bench --secret-file secret \
    --build new=bin/rangesort --size 500GB --worker-hosts 125 --case gzip host{0..127}
```

The *floor* F is the time to GET the input uncompressed, exchange the runs between all hosts, and PUT the output uncompressed, one after the other. Each rate is measured for 12 s on all hosts at once. These jobs sort depot files, and a worker is killed at 70% (`--fault kill:0.7`). The releases alternated.

| VMs, size | Input, output | F, s | Release 1.3: wall s | Release 2.0: wall s |
|---|---|---|---|---|
| 128, 500 GB | gzip, zstd | 74 | 65.5 (66.0) | 45.6 (46.2) |
| 16, 62.5 GB | gzip, zstd | 81 | 55.6 (63.0) | 38.7 (39.2) |
| 16, 62.5 GB | Raw, raw | 81 | 123 (135) | 124 (135) |

The first row's earlier build is a development commit with the data path of 1.3. The peak worker RSS was 275 MiB. On another such cluster, the present build took 45.3 (46.3) s. In single runs there, it took 42 s with `--compression columns --trust-upload-checksums`, 67 s when a quarter of the workers were lost silently, and 110 s when one host was lost with its MinIO server. The benchmark also prints where each job's time went; see `journal/time-profile.md` in the source.

### Full size

`--case counter-ids --size 40TB` took 399 s in one run of release 1.2 on 250 VMs of 4 cores, with one VM destroyed during the reduce phase. This misses the target of 360 s. Release 1.1 took 507 s for a similar job. These records compress 50-fold, which is far more than real scan events do.

### Faults on VMs

The `gzip` case of 62.5 GB takes about 40 s on 16 VMs. These faults hit at 70%, in three runs of release 1.2 each.

| Fault | Extra s: median (worst) |
|---|---|
| One worker killed with its scratch | 5.4 (5.5) |
| One worker paused | 4.1 (6.3) |
| One worker 20 times slower | 6.5 (6.5) |
| One VM's workers cut off | 7.6 (9.0) |
| Its store server too, which stalls MinIO for 24 s | 33 (60) |
| The leader cut off, with a standby | 5.0 (5.2) |

With 16 hosts on one machine, a slow disk, a partition and a pause in one job cost 24 s plus the pause.

### Running the cluster benchmark

Start the script as root on every host. It needs cgroup v1, and `minio` and `build/bench/cluster/cluster_floor` on `PATH`. It uses ports 7398 to 7500 and 9000, without TLS for the store. `--help` describes faults and caps. To stop the store, kill the process in `DIRECTORY/store.pid`.

Each round runs every case on every `--build`: a new cluster, a timed sort, and `verify`.

| `--case` | Input | Output |
|---|---|---|
| `raw` | `depot-files`: 5 MB to 1.2 GB each | Raw |
| `gzip`, `zstd` | The same, from that program at its default level | zstd |
| `seekable` | The same, from `generate --compression zstd` | zstd |
| `prepared` | Hourly gzip files. After 24 preparations, the timed command adds the last hour. | zstd |
| `counter-ids` | Seekable zstd that compresses 50-fold, on one worker of 12 GiB per host | zstd |

## One machine

### The main job

`bench/main_job.py` sorts 20 GB of depot files from MinIO into MinIO, with 32 workers on 32 idle AMD EPYC cores with AVX2. CPU time is that of the coordinator and the workers.

| Input, output | Fault | 1.3: wall s | 2.0: wall s | 1.3: CPU s/GB | 2.0: CPU s/GB |
|---|---|---|---|---|---|
| gzip, zstd | A worker killed | 12.12 (12.43) | 5.00 (5.11) | 10.02 | 5.45 |
| gzip, zstd | None | 8.45 (8.93) | 4.80 (4.94) | 9.66 | 5.31 |
| Raw, raw | A worker killed | 8.66 (8.74) | 8.54 (8.73) | 5.77 | 5.04 |

MinIO takes another 0.9 CPU s/GB with compression, and 6.6 without. The last row is from another such machine, which was about 7% faster.

### Text formats

`bench/text_formats.py --seed 7` sorts one file of 2 GB in tmpfs, on 8 cores with 1 GiB in all. Cells are medians of wall s / CPU s; runs differ by up to 43%.

| Input | Release 2.0 | DuckDB 1.5.1, or GNU sort for lines |
|---|---|---|
| CSV | 2.7 / 20 | 14.1 / 69 |
| JSON Lines | 2.3 / 17 | 14.0 / 32 |
| Lines | 2.3 / 16 | 20.4 / 38 |

### Merges

`bench/merge.py` merges zstd outputs of scan events on 8 cores and 8 workers of 256 MiB, here on a busy machine. The first two rows are medians of three runs, and the others single runs.

| Job | Wall s | CPU s | Worker MiB |
|---|---|---|---|
| Sort 1.8 GB | 1.9 | 11.0 | 105 |
| Merge it from 30 outputs | 1.9 | 6.7 | 69 |
| The same over links of 3 MB/s: 1.14 times the transfers | 26.0 | 7.4 | 128 |
| Sort 1 GB | 1.6 | 6.9 | 75 |
| Merge it from 1,000 outputs | 3.6 | 10.5 | 114 |

A merge uses no scratch. Its CPU time is 0.61 of the sort's, which misses the target of 0.5.

### A slow store

`bench/store_latency.py` sorts 10,000 small objects. If 1% of the requests take 5 s, release 2.0 needs 17.6 (18.5) s instead of 17.0 (17.4) s, on a busy machine. A late upload is not repeated, and has cost up to 38%.

### Other jobs

The machine is a KVM guest with 32 AMD EPYC cores, 125 GiB of memory and one ext4 disk of 4.2 GB/s. Its host has other tenants. `bench/run.py` checks outputs with a program that shares no code with rangesort. Wall time is that of `submit`. CPU time covers all processes and the kernel.

| `bench/run.py` | Job | Release | Wall s | CPU s/GB |
|---|---|---|---|---|
| `all-cores` | 20 GB of scan events in tmpfs, 32 workers | 1.2 | 3.52 (3.64) | 5.24 |
| `cpu-bound` | 4 GB of text in tmpfs, 4 cores | 1.1 | 2.15 (2.38) | 2.09 |
| `disk-bound` | 10 GB of text, 32 workers, cold cache | 1.1 | 5.34 (7.20) | 3.27 |
| `many-workers` | 10 GB of scan events, 1,000 workers of 32 MiB | 1.2 | 7.12 (8.11) | 6.87 |
| `many-workers --workers 32 --memory 256MiB` | The same on 32 workers | 1.2 | 5.49 (5.93) | 3.60 |
| `capped-cache` | Runs are read from disk; the floor is 22.6 s | 1.0 | 27.6 (43.4) | |

Since 1.1, tmpfs files get no huge pages, and incompressible records sort 13 to 19% slower there. `bench/containers.py` measures workers under memory and disk limits. With 500 reducers, `bench/holder_reads.py` reads uncached runs once, in mean reads of 1.2 to 2 MiB.

1,000 workers take 1.30 times as long as 32, which misses the target of 1.25. The first run after generating the input is often several times slower on this machine.

### Other programs

`bench/run.py CASE --floor --peer spark --peer duckdb`. This *floor* copies the data to scratch and then to durable output. The peers do not sort stably, and Spark's start-up is excluded.

| Wall s | `cpu-bound` | `disk-bound` | `disk-bound`, one worker killed |
|---|---|---|---|
| rangesort 1.0 | 2.70 (4.79) | 5.40 (5.78) | 6.02 (6.15) |
| Floor | 1.25 (1.31) | 5.19 (5.45) | |
| DuckDB 1.5.1 | 13.2 (21.8) | | |
| Spark 4.1.2 | 26.8 (27.5) | 37.1 (39.3); best 24.4 | 31.3 and 36.6 |

### Cost of faults

`bench/run.py fault-costs --fault kill:map:0.2` sorts 10 GB on 100 workers of 32 MiB, each with 3.2 MB/s of disk. These are single runs of release 1.0. Extra time is relative to the fastest of four fault-free runs, which took 69 to 88 s.

| Fault | Early | Middle | Late | Target |
|---|---|---|---|---|
| One worker killed | 14% | 10% | 11%, 19% | 3% |
| One paused | 13% | 14% | 12% | 8% |
| One at a twentieth of its speed | 14%, 70% | 13% | 36%, 43% | 10% |
| Ten killed | 28% | 142% | 21% | 25% |

All four miss their targets. A fault costs one or two task durations, and a task here is 9% of the job.

### Preemptible hosts and small disks

`bench/preemption.py` sorts 320 MB with `--run-storage` on 16 hosts, which are network namespaces with links of 24 Mbit/s. Cells are multiples of the fault-free time T, 31 s: the median (worst) of three runs.

| Case | Workers killed | Hosts lost silently |
|---|---|---|
| No fault | 1.01 (1.05) | |
| Hosts live T/4 | 2.00 (2.03) | 4.5 (6.0) |
| Hosts live T/8 | 3.10 (3.11) | 12.7, one run |
| T/4, and then drain for 0.1 T | 1.56 (1.66) | 1.81 (1.91) |
| A quarter lost at 90% of the reduces | 1.19 (1.19); gzip 1.21 (1.21) | 1.35 (1.36) |
| Scratch for half, or a tenth, of the runs | 1.30 (1.31), 1.42 (1.47) | |

After a growth from 2 to 16 hosts as the reduces start, the rest takes 1.41 (1.43) times as long as on 16.

### Skewed keys

`bench/skew.py` sorts 2 GB of each of 19 distributions, on workers of 256 MiB and of 16 MiB. These are two runs of release 1.0.

| Measure | Worst |
|---|---|
| Largest range / mean | 1.100 |
| Time / that of scan events | 1.42; 2.95 for records of 8 bytes |
| Peak RSS at 256 MiB, at 16 MiB | 218 MiB, 30 MiB |
| Scratch / input | 1.013; 0.246 for scan events |

With evicted runs and a capped page cache, rebalancing in release 1.2 read at most 1.6% of the runs (`bench/rebalance_reads.py`, 21 distributions, both sizes). Parcels of about one range can cost more, because they need exact counts.

### Other commands

Measured on release 1.1 with `bench/commands.py`, `bench/read_output.py` and `bench/compressed_output.py`.

| Command | Raw | zstd, on 8 cores |
|---|---|---|
| `generate`, 5 GB | 1.73 (1.80) s | 2.4 (2.4) s |
| `verify --output-only`, 5 GB, cold cache | 1.3 (1.4) s | 0.8 (0.9) s |
| `read`, 20 GB, cold cache | 5.0 (5.0) s | 3.0 (3.3) s |
| `read --key` in 20 GB, cold cache; median and slowest of 60 | 12 (52) ms | 11 (17) ms |
| `read --format csv`, cached, 8 cores | 3.0 (2.9) GB/s | |
| `read_batches`, cached, one core | 1.35 (1.31) GB/s | |

Sorted scan events compress 9.7-fold, for 1.3 CPU s/GB.

A `dataset sync` that finds nothing new takes 0.8 s (at worst 1.1 s) and 17 MiB for 31 partitions of 10,000 files, and 8.9 s (10.5 s) and 83 MiB with 100,000 files in each (`bench/dataset_sync.py`, on tmpfs). Opening a log of 100,000 entries takes 0.06 s (0.07 s; `bench/micro/dataset_log_benchmark`). These are medians of three runs on an idle 32-core machine, with the metadata in the page cache.

### A month

`bench/month.py` delivers 34 GB of gzip files in 31 nights, with 8% late, 5% sent twice, 4% corrected and 2% withdrawn, and kills a quarter of 32 workers in each tenth job. In one run on an idle 32-core machine, `--watch 500ms` committed each change within 1.4 s. With the export, it took 11.4 CPU s for each delivered GB, and 12.8 with one sync for each change. That misses the goal of 9.

A late or corrected file of 800 MB took 6 s beside 9 partitions of 50,000 files (`bench/dataset_sync.py --changed-size`). For 31 nights of 40 TB on S3, the estimate in `journal/month-benchmark.md` is 5 minutes. Behind a prepared night's job on 64 hosts it is 19, and 33 if that night has 80 TB.

## Projection

These are not measurements. `build/tests/simulation/projection` runs the real scheduler and planner against a cost model. Six measured jobs calibrate it, and tests keep it within 15% of these three others. All were bound by CPU, so its hard disks have not been compared with real ones. Those jobs did not read their output back, so the model omits that read for them, and its cost is not validated.

| `--measured` | Job | Measured s | Projected s |
|---|---|---|---|
| `validation-raw` | 500 GB, warm store cache | 118 | 103 |
| `validation-gzip` | 500 GB | 64.5 | 57 |
| `validation-40tb` | Full size | 399 | 400 |

The last row is given that run's faults: the destroyed VM, and nine more holders whose runs were recomputed. With only the first, it projects 326 s.

Below, a host has one worker of 24 GiB, 16 cores, four disks of 150 MB/s and links of 1 GB/s. Records are incompressible, and no host fails. `--biased-sample` models uneven keys as a sample that misses half of them. The store must sustain the given rates during the map phase, the reduce phase and the commit's read-back. No input file is recent enough to be read twice.

| Data | Hosts | Minutes | GET, PUT, GET GB/s | Scratch per host |
|---|---|---|---|---|
| 40 TB | 250 | 17.5 | 130, 76, 230 | 160 GB |
| 40 TB | 27, the fewest within four hours | 239 | 14, 4, 26 | 1.5 TB |
| 400 TB | 1,000 | 47 | 510, 320, 920 | 400 GB |

A merge of 30 nights (1.2 PB) on 250 hosts takes 4.3 hours, or 2.5 if files are stored at 15%, and 500 million GETs, with `--sorted-outputs 30 --input-files 660000`. Searches for balanced ranges are 87 minutes of that. No measurement calibrates the model of a merge.
