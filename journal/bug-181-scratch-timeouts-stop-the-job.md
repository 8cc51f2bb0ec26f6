# Bug 181: scratch reads that time out stop the job

State: fixed

Found by the model tester "core2" (find 12), before the release and on 2b3457f.

## Symptom

Each read of one worker's runs failed with `ETIMEDOUT` or `ESTALE`. No range was written in 100 s, and no map reran. With `EIO`, the job took 1 s.

## Cause

Both errors count as transient, like a shortage of descriptors. `RunStore::open_run` therefore kept the run, and the holder told reducers without limit that it was busy.

## Fix

Only `EMFILE`, `ENFILE` and `ENOMEM` keep a run that cannot be opened. Any other error loses it, as it already did for a run that was open.

A permanent shortage of descriptors still makes reducers wait. The run is intact then, and the wait ends with the shortage.

## Cost

One timeout while a run is opened reruns its map.

## Tests

`test_runs_that_cannot_be_opened_for_a_timeout_are_recomputed`: before the fix, the job was still running after 60 s. The original script passes.
