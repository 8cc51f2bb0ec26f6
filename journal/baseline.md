# The baseline

Commit `eb38a5b`, tagged `baseline`, is the first that runs the main job from start to finish. It
also needs `libzstd-dev`. To compare, pass `--binary` twice to `bench/run.py`.

| Workload | Baseline | Commit `93605dc` |
|---|---|---|
| `cpu-bound`, uniform, CPU s/GB | 2.54, 2.60, 3.18 | 2.55, 2.57, 3.25 |
| `cpu-bound`, scan events, CPU s/GB | 2.92, 3.10, 3.70 | 2.95, 3.57, 3.87 |

The host was contended in the third round. The gains that `local-io.md` measured one at a time, about
0.2 CPU s/GB together, do not show in these totals. We did not find out why.

One run each on a busy machine, against commit `a662f11`: 20 GB of scan events on 8 workers took
30.7 against 16.8 s, and 30.4 against 19.3 s with a worker killed during reduce.

## Disk-bound, beside Spark

`bench/run.py disk-bound --binary BASELINE --binary NEW --fault kill:reduce:0.1 --floor mixed buffered
--peer spark`, three rounds on an otherwise idle virtual machine, in the order of the rows.

| | Wall s | Wall s with the kill | CPU s/GB |
|---|---|---|---|
| Baseline | 15.21, 6.56, 6.32 | 5.90, 5.90, 6.16 | 8.71, 5.52, 5.51 |
| Commit `3e7cf32` | 5.16, 5.78, 5.40 | 6.15, 5.98, 6.02 | 3.74, 3.86, 3.77 |
| Floor, mixed | 4.64, 5.45, 5.19 | | 0.91, 0.99, 0.92 |
| Floor, buffered | 5.94, 5.74, 4.56 | | 6.69, 1.18, 0.98 |
| Spark | 24.44, 39.25, 37.13 | 36.62, 31.30, missed | 52.5, 50.7, 47.6 |

- The clear gain over the baseline is a third of the CPU time. The baseline was faster with a kill
  than without, so its wall time varies by about as much as the versions differ.
- The baseline's first run came right after the input was generated (`local-io.md`).
- A kill made `3e7cf32` rerun 5, 5 and 6 of 128 maps.
- Spark's two slow runs used no more CPU than its fast one, and its last sort ended within 20.5 s,
  before the kill. They probably waited for the disk in the final `sync`, which is not timed
  separately. The ratio of medians, 6.9, therefore overstates rangesort's advantage.
- Three earlier rounds were lost because `bench/run.py` aborted at a missed fault. It now prints
  each run as it ends and keeps the others.
