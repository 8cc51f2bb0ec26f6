# Bug 169: one host that cannot write the output fails the job

State: fixed

Found by the model tester "core" (find 2), on 2b3457f.

## Symptom

The job fails within a second, naming a path that the other hosts can write.

## Cause

`TaskSet::handle_failure` fails a job once a task has failed on three workers, whatever their hosts. The broken host has the only free slots.

## Fix

Unwritable output on three workers fails a job only if they are on three hosts, or no other host has a usable worker.

The model tester "clients3" (find 9, on 6491d93) found the same for `verify --coordinator`. Its tasks now follow that rule too. `test_verification_outlasts_one_host_that_cannot_read_the_output` got exit status 1 before.

## Cost

If no host can write, the task waits for a slot on up to two further hosts.

## Tests

`test_job_outlasts_one_host_that_cannot_write_the_output` in `tests/faults/test_remaining_workers.py` ended with a failed job before. The original script passes.
