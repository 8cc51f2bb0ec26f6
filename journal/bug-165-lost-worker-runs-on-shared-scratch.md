# Bug 165: a lost worker's runs stay on a shared scratch disk

State: partly fixed

Known issue: On a shared `--scratch`, a lost worker's runs can outlive their job by 72 hours or more if the other workers joined after the job was prepared or had failed, and it never ran again. Restart one of those workers to delete them. If two clusters share a `--scratch` and have jobs with the same output and key, a worker of one can delete the runs of a stopped worker of the other, whose maps then rerun. Give each cluster its own `--scratch`.

Found by the model tester "core" (find 13), on 2b3457f.

## Symptom

The runs outlived their job and the other worker's restart. A job of 42 MB then failed on a disk of 50 MB.

## Cause

A job's deletion covers only each worker's own subdirectory. `ScratchSpace::delete_abandoned_files` (`src/worker/scratch_space.cc`) deletes from the others by age alone.

## Fix

When a job is released, each worker also deletes that job's runs, and any temporary files, from the unlocked subdirectories of its `--scratch`. A starting worker reports the sets in those subdirectories, so this also happens after an absence. Other sets stay, since another cluster may share the disk.

The model tester "scratch3" found a remaining case in b16156e (find 2): a second worker joins after `--prepare`, the holder dies, and the job is cancelled. A worker lists unlocked subdirectories only at its start, and `JobRegistry::send_released_run_sets` addresses only workers that may hold the set. Not attempted: sending each release to every worker.

The same tester found a regression of b16156e, which is not repaired (find 6). A job was cancelled on one cluster, and prepared with the same output and key on another. A worker of the first restarted while that of the second was stopped, and deleted its runs, which 1.2 keeps. The id of a run set does not identify the cluster, and a worker now takes over (bug 136) or cleans other subdirectories. The fix stays, since the old bugs need only one cluster.

## Cost

A new field in `RunDeletion`. Each release lists the scratch directories, and each unlocked subdirectory.

## Tests

In `test_runs_of_a_lost_worker_are_deleted_from_shared_scratch_with_their_job` in `tests/faults/test_run_lifetime.py`, the runs remained before if the other worker kept running. The original script passes.

`test_worker_that_joined_after_prepare_deletes_the_runs_of_a_lost_one` in `tests/known_bugs/test_known_scratch.py` is the expected failure.
That of the regression is `test_release_keeps_the_runs_of_another_cluster_for_the_same_output` in `tests/known_bugs/test_known_run_lifetime.py`.
