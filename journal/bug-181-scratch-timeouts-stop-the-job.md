# Bug 181: scratch reads that time out stop the job

State: partly fixed

Known issue: If the scratch of all workers times out during the maps, or for over 30 s later, as a shared network disk can, the job fails with `scratch_failed` and loses its runs. Use local disks for scratch, and repeat the command.

Found by the model tester "core2" (find 12), before the release and on 2b3457f.

## Symptom

Each read of one worker's runs failed with `ETIMEDOUT` or `ESTALE`. No range was written in 100 s, and no map reran. With `EIO`, the job took 1 s.

## Cause

Both errors count as transient, like a shortage of descriptors. `RunStore::open_run` therefore kept the run, and the holder told reducers without limit that it was busy.

## Fix

A run that cannot be opened for a transient error is lost once that has lasted 30 s.

The first fix lost it at once, except for `EMFILE`, `ENFILE` and `ENOMEM`. The model tester "waits2" found that a timeout of under 1 s on all disks then used up the 16 losses of a run and failed the job, and that those three errors still blocked it without limit. Both of its scripts pass.

The model tester "input3" then found that a longer timeout on all disks still failed the job, because the reruns could not write. Counting `ETIMEDOUT` and `ESTALE` of a map's scratch as unavailable storage repaired that, but was undone: the model tester "review2" showed that one worker with stale scratch then kept a rerun, or a new plan, from the healthy ones (finds 1 and 2). `EINTR` on scratch fails a job too (its find 5).

## Cost

Reducers wait 30 s for such a disk. A shortage of descriptors of 30 s reruns maps. So does a timeout of over 30 s on all disks, after which 1.2 reused the runs: a worker cannot tell whether the others are affected.

## Tests

`test_runs_that_cannot_be_opened_for_a_timeout_are_recomputed`: before the fix, the job was still running after 60 s. The original script passes.

`test_brief_timeouts_lose_no_run` had `run_lost` events with the first fix.
`test_job_waits_while_writes_to_its_only_scratch_time_out` is an expected failure.
