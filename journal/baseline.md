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

The baseline has no figure beside Spark on `disk-bound`. All three rounds were lost: a fault is timed
from the preceding fault-free run, twice the job ended before its fault, and once Spark failed or
ended before its kill.
