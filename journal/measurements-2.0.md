# Measurements of release 2.0

An idle KVM guest with 32 AMD EPYC cores and 128 GiB. Cells are the median of three alternating runs, with the worst in parentheses. Every output was verified. [command-times](command-times.md) has the single commands.

## The main job with other payloads, and through a dataset

`bench/main_job.py --build 1.3=OLD --build 2.0=NEW`, at commit 41c67f42: 20 GB of gzip files in MinIO to zstd, with a worker killed. Release 1.3 has no datasets, so it runs `submit` in the first row.

| Option | 1.3: wall s | 2.0: wall s | Ratio; target 0.4 | 1.3: CPU s/GB | 2.0: CPU s/GB | Ratio; target 0.5 |
|---|---|---|---|---|---|---|
| `--dataset` | 12.42 (12.88) | 5.02 (5.22) | 0.404 | 9.62 (9.66) | 5.20 (5.30) | 0.54 |
| `--distribution telemetry-files` | 14.79 (15.80) | 6.02 (6.24) | 0.407 | 11.11 (11.32) | 5.89 (6.12) | 0.53 |
| `--distribution message-files` | 13.84 (13.87) | 5.43 (5.70) | 0.392 | 10.71 (10.94) | 6.05 (6.34) | 0.56 |

| Percent of the input, 1.3 and 2.0 | Runs | Output | Recomputed |
|---|---|---|---|
| `depot-files` | 18.2, 15.0 | 9.9, 9.7 | 11.7, 6.7 |
| `telemetry-files` | 23.0, 23.2 | 19.2, 19.0 | 12.5, 6.7 |
| `message-files` | 33.0, 30.0 | 13.0, 12.3 | 8.3, 6.7 |

## Beside Spark and DuckDB

`bench/main_job_peers.py`, on the final code: 20 GB of depot files, gzip to zstd, in tmpfs, with 32 cores and 8 GiB of sort memory. It differs from the main job in three ways: no store, no fault, and records that are lines of 100 bytes, since the peers need that. An independent program checked every output.

| Program | Wall s | CPU s | Output GB |
|---|---|---|---|
| rangesort, as fixed-width records | 4.26 (5.85) | 114 (164) | 1.87 |
| rangesort, as lines | 7.99 (9.27) | 217 (246) | 2.01 |
| Spark 4.1.2, `local[32]`, without its start-up | 45.0 (45.1) | 1,053 (1,059) | 2.21 |
| DuckDB 1.5.1 | 50.4 (53.8) | 980 (1,047) | 2.29 |

The peers write Parquet with zstd, and do not sort stably. Spark failed to write text with zstd, presumably for lack of Hadoop's native library. Its heap is twice the sort memory, and `orderBy` reads the input twice, to sample it. Each peer ran in one configuration.

## Text formats

`bench/text_formats.py --seed 11 --check`, on the final code: one file of 2 GB in tmpfs, 8 cores and 1 GiB. The three cases ran at once on separate cores. Of DuckDB's output, only the first key column was compared.

| Input | Wall s | Peer | Ratio; target 0.33 | CPU s | Peer | Ratio; target 0.5 |
|---|---|---|---|---|---|---|
| CSV, beside DuckDB | 2.44 (2.58) | 10.41 (10.72) | 0.23 | 17.8 (18.3) | 51.3 (51.5) | 0.35 |
| JSON Lines, beside DuckDB | 2.06 (2.54) | 11.90 (12.44) | 0.17 | 15.0 (18.3) | 27.0 (28.4) | **0.55** |
| Lines, beside GNU sort | 1.92 (2.17) | 14.15 (15.17) | 0.14 | 14.2 (15.8) | 27.4 (28.8) | **0.52** |

20 GB was not measured: three checked runs would take over half an hour.

## Skewed keys

`bench/skew.py --part distributions --baseline OLD --size 1500MB`, at the same commit. Four instances ran at once, on 8 cores each, and each also sorted `scan-events`. Wall seconds; the target is at most 1.05 times release 1.3.

| Distribution | 256 MiB: 1.3 | 2.0 | Ratio | 16 MiB: 1.3 | 2.0 | Ratio |
|---|---|---|---|---|---|---|
| `scan-events` | 1.06 (1.34) | 0.99 (1.25) | 0.93 | 1.36 (1.54) | 1.35 (1.46) | 0.99 |
| `scan-events` | 1.03 (1.33) | 1.06 (1.28) | 1.03 | 1.36 (1.67) | 1.35 (1.58) | 0.99 |
| `scan-events` | 1.15 (1.33) | 1.06 (1.11) | 0.92 | 1.44 (1.53) | 1.40 (1.52) | 0.97 |
| `scan-events` | 1.19 (1.21) | 1.00 (1.27) | 0.84 | 1.35 (1.62) | 1.20 (1.54) | 0.89 |
| `uniform` | 1.17 (1.19) | 1.04 (1.20) | 0.89 | 1.36 (1.42) | 1.37 (1.50) | 1.01 |
| `zipf` | 1.23 (1.26) | 1.13 (1.19) | 0.92 | 1.76 (1.78) | 1.61 (1.68) | 0.91 |
| `hot-parcel` | 1.08 (1.16) | 1.00 (1.11) | 0.93 | 1.35 (1.39) | 1.37 (1.41) | 1.01 |
| `hot-key` | 1.04 (1.13) | 1.12 (1.20) | **1.08** | 1.42 (1.49) | 1.37 (1.46) | 0.96 |
| `single-key` | 0.96 (1.16) | 0.78 (1.01) | 0.81 | 1.08 (1.09) | 0.93 (1.19) | 0.86 |
| `sorted` | 0.86 (1.08) | 0.88 (1.03) | 1.02 | 1.25 (1.28) | 1.13 (1.18) | 0.90 |
| `reversed` | 0.99 (1.05) | 0.79 (0.84) | 0.80 | 1.03 (1.10) | 1.05 (1.06) | 1.02 |
| `clustered` | 1.08 (1.13) | 0.90 (0.92) | 0.83 | 1.18 (1.25) | 1.20 (1.23) | 1.02 |
| `long-prefix` | 1.24 (1.28) | 1.13 (1.23) | 0.91 | 1.38 (1.47) | 1.39 (1.47) | 1.01 |
| `duplicates` | 1.22 (1.28) | 1.12 (1.17) | 0.92 | 1.43 (1.47) | 1.38 (1.58) | 0.97 |
| `mixed-keys` | 1.25 (1.43) | 1.25 (1.37) | 1.00 | 1.65 (1.74) | 1.58 (1.58) | 0.96 |
| `failed-reads` | 1.16 (1.17) | 1.08 (1.10) | 0.93 | 1.37 (1.51) | 1.32 (1.52) | 0.96 |
| `replayed-batch` | 1.08 (1.12) | 1.11 (1.17) | 1.03 | 1.44 (1.58) | 1.38 (1.42) | 0.96 |
| `reset-clock` | 1.10 (1.33) | 1.08 (1.23) | 0.98 | 1.46 (1.48) | 1.30 (1.45) | 0.89 |
| `giant-shipper` | 1.07 (1.16) | 1.03 (1.14) | 0.96 | 1.52 (1.55) | 1.42 (1.50) | 0.93 |
| `depot-files` | 1.16 (1.19) | 1.01 (1.06) | 0.87 | 1.41 (1.44) | 1.51 (1.58) | **1.07** |
| `small-files` | 1.64 (1.65) | 2.19 (2.34) | **1.34** | 1.95 (1.96) | 2.39 (2.49) | **1.23** |
| `tiny-records` | 2.73 (2.84) | 2.73 (2.79) | 1.00 | 3.25 (3.25) | 3.13 (3.14) | 0.96 |
| `large-records` | 0.97 (1.02) | 0.81 (0.87) | 0.84 | 0.89 (0.99) | 0.99 (1.12) | **1.11** |

Five of 40 cases miss. `small-files` has 15,001 files, and its miss is [real](command-times.md#100000-small-files). The other three differ by about 0.1 s, and the four ratios of `scan-events` range from 0.84 to 1.03, so three runs do not decide them. No limit on balance, memory or scratch was exceeded.

## The main job on the released source

Commit 248a7ff0 against 1.3, on 32 idle cores: 20 GB on MinIO, three alternating runs after one warm-up, each verified.

| Case | 1.3 | 2.0 | Ratio of medians | Target |
|---|---|---|---|---|
| gzip, zstd, a worker killed, s | 12.32, 11.31, 10.84 | 4.45, 4.63, 4.52 | 0.400 | 0.4 |
| Its CPU s/GB | 9.57, 9.02, 8.88 | 4.82, 4.94, 4.85 | 0.54 | 0.5, missed |
| Without the fault, s | 7.90, 7.53, 8.09 | 4.10, 4.22, 4.38 | The fault adds 7% | 10% |
| Raw, raw, a worker killed, s | 8.57, 8.15, 8.42 | 8.30, 7.80, 8.23 | 0.98 | 0.9, missed |

The first row has no margin: its pairs give 0.36, 0.41 and 0.42.
