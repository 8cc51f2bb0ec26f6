# Bug 159: `submit --expect-records` exits 0 for another count after it attached to a job

State: fixed

Found by the model tester "core" (find 5), on 2b3457f.

## Symptom

A command with the right count attached to a queued job that had none. A file was then sent again,
shorter, and the command exited 0 with fewer records.

## Cause

The count was compared only at the moment of attaching, with an input that was not sealed.

## Fix

The job takes the count into its request, so its seal checks it and it publishes nothing else. A
waiting command also compares the count of the succeeded job, since another command may have
continued it without one.

## Cost

None.

## Tests

`test_job_checks_the_record_count_of_a_command_that_attaches`: the job succeeded before the fix. The
original script passes.
