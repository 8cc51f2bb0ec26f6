# Bug 207: one worker's failed disk ends the handling of a scratch shortage

State: fixed

Found by the model tester "core5" (find 2), on 46b7c4b. Release 1.2 has it too.

## Symptom

With one read-only scratch disk, a job failed at once with `scratch_failed` when the other workers were full for 8 s, or had 1.06 times the input. Without that worker, it succeeded.

## Cause

`MapStage::handle_failure` (`src/scheduler/jobs/map_stage.cc`) went by the cause of a map's last failure alone. And the free space of the failed disk made the runs seem to fit, so none was halved.

## Fix

A map that has lacked space on a worker whose disk still works has a shortage, whichever worker tries it last. The halving ignores workers whose last map had a disk error.

## Cost

A job whose workers are all either full or failed ends after 30 s with `scratch_exhausted`, instead of at once with `scratch_failed`.

## Tests

`test_failed_disk_of_one_worker_does_not_end_the_wait_for_space` and `test_free_space_of_a_failed_disk_does_not_prevent_smaller_runs` in `tests/faults/test_scratch_mounts.py` ended with a failed job before. Both forms of the original script pass.
