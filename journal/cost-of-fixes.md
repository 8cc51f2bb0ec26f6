# What the fixes since 1.2 cost

Release 1.2 (2b3457f) and d103e16 ran alternately, three times each, on one idle virtual machine: 32 AMD EPYC cores, ext4, and MinIO on loopback. Times are wall seconds, in the order of the runs. Each command exited with status 0; only the nightly commands verified their outputs. Nothing was tuned.

| Workload | 1.2 | d103e16 | Ratio of medians | Likely cause |
|---|---|---|---|---|
| `sort` of 4 GB that are on disk, 16 workers | 3.84, 2.71, 2.31 | 2.74, 2.27, 2.26 | Within the noise | |
| The same, just after the input was copied | 2.45, 2.40, 2.38 | 5.03, 3.92, 4.01 | 1.67 | A read waits for the writeback of its interval (bug 50) |
| `sort` of 100,000 files of 300 bytes in 5,000 directories | 4.08, 3.97, 4.02 | 4.59, 4.60, 4.72 | 1.14 | Mount checks (7, 49), encoded names (56), one call for each read (50) |
| Fourth nightly command; 10,000 files of 10 KB a night, 4 workers | 4.47, 4.40, 4.57 | 6.32, 5.63, 5.61 | 1.26 | Every night of the window is checked and verified (2, 3, 16, 31, 157) |
| Its repeat | 3.80, 3.78, 3.85 | 5.22, 4.83, 5.30 | 1.37 | The same |
| Its repeat after `chmod -R` of all input | 6.08, 5.91, 6.38 | 8.09, 7.82, 8.59 | 1.33 | Files with a new version are read whole (32) |
| Merge of those four nights | 2.54, 2.70, 2.98 | 4.89, 4.90, 5.23 | 1.81 | The commit lists every night's input (18, 171) |
| `read --key` of their glob | 0.19, 0.22, 0.19 | 0.22, 0.21, 0.24 | 1.16 | The search for late and unfinished outputs (17, 45) |
| Fourth nightly command on MinIO; 200 objects of 100 KB a night | 1.00, 1.16, 1.01 | 2.45, 2.36, 2.95 | 2.43 | More probes and dry runs |
| One such job on MinIO | 0.25, 0.27, 0.19 | 0.22, 0.20, 0.34 | Within the noise | |

The fixes were timed together, so the causes come from reading, not from measurements of single fixes. Each bug's file counts its own operations.

Not timed: large files after a `chmod` or a rename, which the coordinator now reads whole; sources of 1.0; versioned buckets; slow disks; stores with real latency; and the coordinator's memory with many files.

## After the read-back and the second read

The same method and machine, with a08a8b1. Both columns were measured anew. The small files and the nights' input were written just before their first runs, so those may include the second read.

| Workload | 1.2 | a08a8b1 | Ratio of medians | Likely new cause |
|---|---|---|---|---|
| `sort` of 4 GB that are on disk | 3.51, 2.49, 2.39 | 4.68, 3.00, 3.00 | 1.20 | The output is read back (bug 55), here from a fast local disk |
| The same, just after the input was copied | 2.43, 2.34, 3.61 | 5.42, 6.10, 7.95 | 2.51 | The input is read twice (50) |
| `sort` of 100,000 files | 3.21, 3.19, 3.08 | 4.63, 4.91, 4.71 | 1.48 | The second read (50), tail checksums (53) |
| Fourth nightly command | 3.36, 3.46, 3.14 | 5.18, 4.81, 4.20 | 1.43 | 50, 55 |
| Its repeat | 3.04, 3.21, 2.71 | 3.64, 4.29, 3.62 | 1.20 | |
| Its repeat after `chmod -R` | 4.15, 4.88, 4.63 | 6.95, 7.40, 5.97 | 1.50 | |
| Merge of those four nights | 2.16, 2.16, 1.86 | 4.16, 4.49, 3.76 | 1.93 | 55 |
| `read --key` of their glob | 0.20, 0.14, 0.14 | 0.26, 0.21, 0.20 | 1.50 | |
| Fourth nightly command on MinIO | 0.80, 0.81, 0.75 | 2.00, 2.12, 1.89 | 2.50 | |
| One such job on MinIO | 0.16, 0.15, 0.15 | 0.18, 0.18, 0.18 | 1.20 | 55 |

Again no single fix was timed. In the simulator, the read-back adds 20% to a job without faults, and 75% with a slow store.

## After the abortable manifest and the recorded copies

The same method and machine, but against 6491d93 instead of release 1.2. The new build is 2745e19.

| Workload | 6491d93 | 2745e19 | Ratio of medians |
|---|---|---|---|
| `sort` of 4 GB that are on disk | 5.32, 4.01, 3.71 | 6.08, 3.34, 3.84 | Within the noise |
| `sort` of 100,000 files | 5.87, 5.11, 5.63 | 5.54, 6.10, 6.06 | 1.08, within the noise |
| Fourth nightly command on MinIO | 2.72, 2.88, 2.83 | 2.68, 2.82, 2.72 | Within the noise |
| One such job on MinIO | 0.29, 0.29, 0.30 | 0.27, 0.29, 0.29 | Within the noise |

The six further requests of each S3 commit (bug 39) do not show on loopback. The runs of the POSIX nights were stopped by their time limit, and gave no figures. With 10,000 files in an undated input, one fourth night on an overloaded machine took 17 s instead of 7 s, which was probably the recording of those files (bug 184).

## Release 1.3

The same method and machine, with 1.2 and 0bd4856. The files on disk were written just before their first runs, so those runs may include the second read, as may all runs of the first row.

| Workload | 1.2 | 1.3 | Ratio of medians |
|---|---|---|---|
| `sort` of 4 GB that are on disk | 5.73, 3.29, 3.47 | 7.39, 5.25, 6.01 | 1.73 |
| The same, just after the input was copied | 3.50, 3.85, 3.77 | 8.41, 8.50, 8.54 | 2.25 |
| The same from tmpfs, over a minute old (bug 50) | 4.91, 3.40, 3.65 | 5.54, 5.63, 5.64 | 1.54 |
| `sort` of 100,000 files | 4.86, 5.00, 5.06 | 7.57, 7.35, 6.87 | 1.47 |
| Fourth nightly command | 5.47, 5.38, 5.21 | 8.29, 8.25, 8.20 | 1.53 |
| Its repeat | 4.65, 4.46, 4.51 | 7.37, 6.84, 6.42 | 1.52 |
| Its repeat after `chmod -R` | 8.03, 7.35, 7.23 | 11.36, 10.69, 11.19 | 1.52 |
| Merge of those four nights | 4.45, 3.88, 3.69 | 8.43, 8.04, 7.44 | 2.07 |
| `read --key` of their glob | 0.28, 0.29, 0.29 | 0.34, 0.27, 0.32 | Within the noise |
| Fourth nightly command with 10,000 files in an undated input (bug 184) | 1.91, 1.95, 1.87 | 8.17, 8.54, 8.10 | 4.28 |
| Fourth nightly command on MinIO | 1.35, 1.32, 1.32 | 3.39, 3.44, 3.38 | 2.57 |
| One such job on MinIO | 0.31, 0.26, 0.27 | 0.33, 0.33, 0.34 | 1.22 |
| `read` of 200 outputs of 100 KB on MinIO | 0.38, 0.35, 0.38 | 0.45, 0.42, 0.45 | 1.18 |

No single fix was timed. The outputs of the last row are too small to show the smaller requests of bug 80. Nothing was timed on VMs, so the four hours for 40 TB rest on the figures of 1.2 and on the projection.

## Release 2.0

Medians of three alternating runs on 8 cores of a busy Xeon VM, with 8 workers. The input is depot files on ext4, over a minute old, and the outputs are in tmpfs. The target is the time of 1.2 plus one read of the output. Wall seconds, as 1.2 / now:

| Command | 1 MB | 1 GB | 100,000 files |
|---|---|---|---|
| `sort` | 0.039 / 0.052 | 0.64 / 0.61 | 3.81 / 4.26 |
| First `dataset sync`, which 1.2 lacks | 0.090 | 0.67 | 6.34 |
| `read` | 0.004 / 0.008 | 0.090 / 0.068 | 0.028 / 0.030 |
| `verify` | 0.004 / 0.008 | 0.18 / 0.13 | 2.61 / 3.24 |
| `verify --output-only` | 0.005 / 0.007 | 0.14 / 0.09 | 0.99 / 1.16 |
| Python `read_arrays` | 0.15 / 0.17 | 0.53 / 0.83 | 0.23 / 0.25 |

Only the commands on 1 GB meet it, except the Python reader. 20 GB was not timed. The sort of small files took 1.56 times as long as in 1.2 before these changes, and takes 1.12 times now:

| Change | CPU time that it addressed, of about 9 s |
|---|---|
| `normalize_url` first tries one `openat2` without symbolic links, instead of a `readlink` for each component | 2.4 s, most of it in the maps |
| From 32 subdirectories, six threads read them ahead of the walk | 0.45 s of each of three listings. It raises the CPU time. |
| The input list is written as text, not through JSON values | 0.5 s |
| Failed: six threads for those JSON values | They waited for the coordinator's one malloc arena, and the commit took longer. |

What stands in the way:

- With small files the coordinator works serially: three listings, a fourth in `dataset sync`, and 1.2 s in which it unpacks the list of files about ten times.
- `verify` parses the input list twice, for 0.9 s each.
- Every command spends 3 to 4 ms more than 1.2 on its start. Much of a flat profile is the declaration of options.
- The Python reader gets its records through a pipe, whose lock keeps writer and reader from copying at once. A socket pair took 0.37 s instead of 0.44 for 1 GB, and was not adopted.

## The fixes since 2.0

These costs are counted from the code, unless they have a time. Each bug's file has its own.

| Where | Cost |
|---|---|
| Listing | On S3, one more request for each directory above the input. Hadoop's `.crc` files, 0.8% of their data. Up to 17 headers of CSV or TSV files. The start of up to 1,000 bad files. |
| Map | A CSV record with a quote is hashed twice. |
| Commit | Two more requests on S3. 21 s more on sshfs with a cache. |
| State on S3 | One more PUT for each submission, change or cancellation. |
| `dataset sync` | One more log entry for each night. 16 more bytes for each source beyond the 31 nearest partitions. |
| `rangesort-nightly` | A repeat reads its whole night, unless it has `--verify-bytes`. |
| Readers on S3 | One HEAD request for a standalone output, and one GetBucketVersioning for a glob. |
| `verify` | One listing of the input, and every source table of a dataset. For a deduplicated output, up to 1 GiB more is read in the client. |
| Availability | The [parity of `start_host.sh`](minio-parity.md) tolerates fewer lost hosts. The changelog lists the new refusals. |
| Formats | Wire protocol 6. Optional members in the manifest, the input list, the state log and the dataset log. Manifest version 3 for an output with a source column on S3. |

Release 2.0 (85e130fe) and dd368f2a ran alternately, three times each after a warm-up, on an idle VM with 32 AMD EPYC cores. All files were in tmpfs, so no `fsync` is measured, and MinIO was on loopback. Every output passed `verify`.

| Workload | 2.0 | dd368f2a | Ratio of medians |
|---|---|---|---|
| 20 GB of gzip files on MinIO, sorted into zstd, with one of 32 workers killed | 4.96, 4.69, 4.61 s | 4.82, 4.59, 4.52 s | 0.98, within the noise |
| First `dataset sync` of 5,000 files of 10 KB in 4 partitions, 8 workers | 792, 686, 690 ms | 784, 739, 712 ms | 1.07, within the noise |
| Its repeat, median and range of 9 | 41 (34 to 55) ms | 44 (38 to 55) ms | 1.07, within the noise |

## After the speed changes and the last fixes

Release 2.0 (85e130fe) and each new build ran alternately, three times each, on a VM with 32 AMD EPYC cores that ran nothing else. Figures are seconds, in the order of the runs. A ratio is bold if it exceeds 1.05 and every new run is slower than every old one. The fixes and the speed changes were timed together.

**The main job is no slower, but the target of at most 5% for the other benchmarks is missed.**

| Slower | Ratio | Likely cause, not isolated |
|---|---|---|
| `verify` of 100,000 files | 2.10 | It lists the input to find unsorted files (c4f5bc83) |
| `verify` of their dataset | 1.29; the ranges touch | The same, and it reads every source table |
| Idle sync of 310,000 files | 1.15, and 1.05 in a noisier series | More work for each listed file. XXH3 had 73 profile samples instead of 33, at 1 kHz over two syncs. |
| A month of 1 GB | 1.16 in CPU time, 1.07 in wall time | Each of its 89 `dataset sync` clients takes about 30 ms more CPU time. Coordinator and workers are within the noise. |
| Python `read_batches` | 1.07 to 1.19, or 0.05 to 0.13 s | Unknown. It does not grow with the records, so it is probably start-up. |
| Python `read_arrays` of 100,000 files | 1.12, or 0.06 s | Unknown; the same records from few files are no slower |
| `verify` of 1 MB | 1.20, or 2 ms | The listing; the ranges touch |

The first series has its files in tmpfs. Text outputs were compared with GNU sort's, and each merge with its sort.

| Workload | 2.0 | df293961 | Ratio of medians |
|---|---|---|---|
| `text_formats.py`, CSV | 2.56, 2.29, 2.22 | 2.39, 2.33, 2.35 | 1.03 |
| Its CPU time | 18.92, 16.76, 16.17 | 17.86, 17.29, 17.41 | 1.04 |
| JSON Lines | 2.36, 2.18, 2.05 | 2.10, 2.30, 2.12 | 0.97 |
| Its CPU time | 17.01, 16.04, 15.12 | 15.65, 16.79, 15.48 | 0.98 |
| Lines | 2.17, 1.95, 1.98 | 1.85, 1.85, 1.95 | 0.93 |
| Its CPU time | 15.60, 14.51, 14.41 | 13.57, 13.70, 14.52 | 0.94 |
| `merge.py`, sort of 1.8 GB | 0.73, 0.65, 0.63 | 0.62, 0.60, 0.62 | 0.95 |
| Its CPU time | 13.95, 13.70, 13.06 | 13.02, 12.67, 13.35 | 0.95 |
| Merge of its 30 outputs | 0.72, 0.81, 0.67 | 0.67, 0.80, 0.71 | 0.99 |
| Its CPU time | 6.55, 6.52, 5.66 | 6.10, 6.44, 6.34 | 0.97 |
| `dataset_sync.py`, idle sync of 31 × 10,000 files, median of 3 | 0.73, 0.73, 0.67 | 0.80, 0.84, 0.87 | **1.15** |

The second series ran on a busier host: the VM's cores waited 87 to 205 s for the host's in each round of about 100 s, against 1 to 7 s in the first. Both builds are therefore slower than in the section above. The store was in tmpfs, every output passed `verify`, and each kill was confirmed by the job's status.

| Workload | 2.0 | 25b311ee | Ratio of medians |
|---|---|---|---|
| `main_job.py`, 20 GB of gzip files, a worker killed | 5.64, 5.25, 5.33 | 5.13, 5.41, 5.09 | 0.96 |
| Its CPU time for each GB | 5.30, 5.15, 5.22 | 5.15, 5.21, 5.10 | 0.99 |
| Without a fault | 6.00, 5.08, 5.26 | 5.06, 5.13, 5.13 | 0.98 |
| Its CPU time for each GB | 5.30, 4.99, 5.02 | 4.90, 4.94, 4.98 | 0.98 |
| As `dataset sync`, a worker killed | 6.36, 5.67, 5.95 | 5.84, 5.31, 5.42 | 0.91 |
| Its CPU time for each GB | 5.42, 5.31, 5.38 | 5.45, 5.18, 5.31 | 0.99 |
| The idle sync again | 0.87, 0.81, 0.86 | 0.90, 0.93, 0.74 | 1.05 |

`bench/commands.py` ran in the same rounds, on ext4. Each figure for 1 MB is a median of five. In the first series, five of its six runs exceeded a timeout of 60 s that I had set too short; the sixth, of 2.0, took 59 s in all.

| Workload | 2.0 | 25b311ee | Ratio of medians |
|---|---|---|---|
| 1 MB, `sort` | 0.129, 0.103, 0.102 | 0.106, 0.097, 0.100 | 0.97 |
| 1 MB, `read` | 0.010, 0.010, 0.010 | 0.010, 0.010, 0.009 | 1.00 |
| 1 MB, `verify` | 0.011, 0.010, 0.010 | 0.012, 0.011, 0.012 | 1.20 |
| 1 MB, `records` | 0.240, 0.210, 0.226 | 0.205, 0.203, 0.212 | 0.91 |
| 1 MB, `arrays` | 0.242, 0.214, 0.224 | 0.218, 0.204, 0.203 | 0.91 |
| 1 MB, `batches` | 0.422, 0.316, 0.360 | 0.458, 0.420, 0.427 | 1.19 |
| 1 MB, `sync` | 0.158, 0.142, 0.132 | 0.147, 0.146, 0.150 | 1.04 |
| 1 MB, `idle_sync` | 0.014, 0.012, 0.014 | 0.015, 0.013, 0.014 | 1.00 |
| 1 MB, `read_dataset` | 0.012, 0.012, 0.011 | 0.014, 0.012, 0.012 | 1.00 |
| 1 MB, `verify_dataset` | 0.011, 0.010, 0.012 | 0.012, 0.013, 0.012 | 1.09 |
| 1 GB, `sort` | 1.031, 0.945, 0.839 | 0.852, 0.825, 0.829 | 0.88 |
| 1 GB, `read` | 0.096, 0.072, 0.087 | 0.072, 0.082, 0.085 | 0.94 |
| 1 GB, `verify` | 0.128, 0.100, 0.116 | 0.080, 0.095, 0.101 | 0.82 |
| 1 GB, `records` | 2.430, 2.433, 2.302 | 2.284, 1.970, 2.192 | 0.90 |
| 1 GB, `arrays` | 0.552, 0.358, 0.471 | 0.510, 0.467, 0.433 | 0.99 |
| 1 GB, `batches` | 0.820, 0.773, 0.775 | 0.831, 0.826, 0.816 | 1.07 |
| 1 GB, `sync` | 0.984, 0.936, 0.900 | 0.883, 0.883, 0.887 | 0.94 |
| 1 GB, `idle_sync` | 0.032, 0.031, 0.029 | 0.039, 0.030, 0.033 | 1.06 |
| 1 GB, `read_dataset` | 0.081, 0.103, 0.098 | 0.100, 0.094, 0.093 | 0.96 |
| 1 GB, `verify_dataset` | 0.146, 0.109, 0.129 | 0.136, 0.132, 0.126 | 1.02 |
| 100,000 files, `sort` | 5.561, 6.025, 5.877 | 5.019, 5.180, 5.208 | 0.88 |
| 100,000 files, `read` | 0.075, 0.077, 0.077 | 0.080, 0.079, 0.075 | 1.03 |
| 100,000 files, `verify` | 2.149, 2.048, 2.083 | 3.561, 4.384, 4.399 | **2.10** |
| 100,000 files, `records` | 2.050, 2.218, 2.148 | 1.922, 2.026, 2.298 | 0.94 |
| 100,000 files, `arrays` | 0.461, 0.477, 0.494 | 0.534, 0.573, 0.506 | **1.12** |
| 100,000 files, `batches` | 0.728, 0.720, 0.811 | 0.853, 0.769, 0.904 | 1.17 |
| 100,000 files, `sync` | 8.150, 8.196, 8.066 | 7.340, 7.671, 5.937 | 0.90 |
| 100,000 files, `idle_sync` | 0.435, 0.544, 0.472 | 0.482, 0.483, 0.409 | 1.02 |
| 100,000 files, `read_dataset` | 0.094, 0.084, 0.094 | 0.094, 0.090, 0.078 | 0.96 |
| 100,000 files, `verify_dataset` | 2.633, 2.847, 2.671 | 3.436, 3.846, 2.842 | 1.29 |

A third series, on an idle host, ran `bench/month.py --size 1 --files 10 --workers 8 --watch none` in tmpfs. Each run checked its 96 commits and its export. A month this small magnifies the cost of each command, so the manual's figure for 34 GB is unchanged.

| Figure | 2.0 | 476e4678 | Ratio of medians |
|---|---|---|---|
| CPU time for each delivered GB | 17.28, 17.65, 18.54 | 19.16, 20.40, 20.72 | **1.16** |
| CPU time of all `dataset sync` clients | 5.9, 6.2, 6.4 | 8.2, 8.8, 8.8 | **1.42** |
| The whole script, with its checks | 15.37, 15.68, 16.53 | 16.03, 16.86, 16.77 | 1.07 |
| Median commit of a night | 0.14, 0.15, 0.15 | 0.15, 0.15, 0.16 | 1.00 |
| Export | 0.63, 0.67, 0.75 | 0.58, 0.60, 0.58 | 0.87 |

Not timed: the raw main job, the peers, `bench/preemption.py`, `bench/store_latency.py`, and the larger cases of `month.py`, `merge.py`, `commands.py` and `dataset_sync.py`.
