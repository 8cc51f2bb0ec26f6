# Bug 197: an interrupted `sort` leaves its ranges if another job publishes first

State: fixed

Found by the model tester "clients3" (find 6), on 6491d93. Release 1.2 has it too.

## Symptom

A `sort` was interrupted, `submit` wrote the same output, and the `sort` was repeated. It exited 0 and deleted its state, but its own range files stayed, unreported.

## Cause

`sort` deleted its state once the job that answered the command was cleaned up. That was the other job.

## Fix

Before it deletes its state, `sort` cancels any unfinished job in it, and waits for that cleanup. If that fails, the state stays.

## Cost

One more request to its own coordinator.

## Tests

`test_sort_deletes_its_ranges_if_another_job_has_published` found the files before the fix, on POSIX and S3. The original script passes.
