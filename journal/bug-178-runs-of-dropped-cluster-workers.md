# Bug 178: after cluster --workers is lowered, the dropped workers' runs stay

State: partly fixed

Known issue: If the logs of `cluster` are deleted before a start with fewer `--workers`, the maps of the dropped workers rerun and their runs stay. Keep the logs, or delete those workers' `worker-N` scratch directories.

Found by the model tester "operator2" (find 9).

## Symptom

The runs of a prepared job outlived that job and the drain of the host. Their maps reran.

## Cause

`LocalCluster::start_workers` gives each worker its own directory `worker-N`, and no worker looked into those of higher numbers.

## Fix

Such directories that have runs become a further `--scratch` of the remaining workers, which use and delete the runs. Only workers with a log in the cluster's directory count, since another cluster may use the same `--scratch`. After those logs are deleted, the runs therefore stay, as the model tester "scratch3" showed in b16156e (find 8).

## Cost

The adopted runs count towards `--scratch-limit`.

## Tests

`test_cluster_with_fewer_workers_uses_and_deletes_the_runs_of_the_others` in `tests/faults/test_run_lifetime.py` had reruns before. The original script passes.

`test_cluster_with_fewer_workers_and_no_logs_uses_the_runs_of_the_others` in `tests/known_bugs/test_known_run_lifetime.py` is the expected failure.
