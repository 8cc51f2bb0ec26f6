# Bug 136: a restarted worker abandons its runs on a shared --scratch

State: partly fixed

Known issue: If two clusters share a `--scratch`, a restarted worker of one can take the other's runs, whose maps then rerun. Give each cluster its own directory.

Found by the model tester "operations" (find 14), on 2b3457f.

## Symptom

The second worker came back with the drained worker's id. All its maps reran, and its old runs outlived their job.

## Cause

`ScratchSpace::lock_subdirectory` (`src/worker/scratch_space.cc`) takes the lowest free subdirectory, and `recover_files` reads only that one.

## Fix

A starting worker takes the lowest free subdirectory that has runs, or else the lowest free one. Workers of one cluster that restart together may exchange subdirectories, which loses no run. Those of different clusters keep their runs if they start in their original order, as in 1.2.

The first fix, b16156e, took the subdirectory with the newest run. The model tester "scratch3" found that two clusters on one `--scratch` then exchanged subdirectories after a restart in the original order (find 1): both jobs reran every map, and the old runs outlived them.

A starting worker can also take the subdirectory of another cluster's stopped worker, and then delete its runs (finds 6 and 7 of the same tester). Bugs 165 and 94 record those cases.

The model tester "review2" (find 3) showed a regression that remains: if two clusters share a `--scratch`, the worker of an idle one takes the subdirectory that has the other's runs. A subdirectory does not name its cluster. `test_worker_of_an_idle_cluster_leaves_the_runs_of_another` is its expected failure.

## Cost

A worker lists all subdirectories at its start.

## Tests

`test_restarted_worker_keeps_its_runs_after_the_drain_of_one_with_the_same_scratch` in `tests/faults/test_run_lifetime.py` had reruns before. The original script passes.

`test_workers_that_restart_in_their_original_order_keep_their_subdirectories` in the same file had exchanged worker ids with the first fix.
