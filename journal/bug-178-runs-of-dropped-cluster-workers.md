# Bug 178: after cluster --workers is lowered, the dropped workers' runs stay

State: fixed

Found by the model tester "operator2" (find 9).

## Symptom

The runs of a prepared job outlived that job and the drain of the host. Their maps reran.

## Cause

`LocalCluster::start_workers` gives each worker its own directory `worker-N`, and no worker looked into those of higher numbers.

## Fix

Such directories that have runs become a further `--scratch` of the remaining workers, which use and delete the runs. With an explicit `--scratch`, which another cluster may use, only subdirectories that name this cluster count (bug 136). The model tester "disks3" showed that this condition lost runs in the default scratch after an upgrade or a move of `--directory` (find 6). The first fix, b16156e, went by the workers' logs, and the model tester "scratch3" showed that the runs stayed once those were deleted (find 8).

## Cost

The adopted runs count towards `--scratch-limit`. With an explicit `--scratch`, do not lower `--workers` in the same start as an upgrade from 1.2 or a move of `--directory`: the dropped runs would stay.

## Tests

`test_cluster_with_fewer_workers_uses_and_deletes_the_runs_of_the_others` in `tests/faults/test_run_lifetime.py` had reruns before. The original script passes.

Its case without logs, in a moved directory, had reruns with both earlier fixes.
