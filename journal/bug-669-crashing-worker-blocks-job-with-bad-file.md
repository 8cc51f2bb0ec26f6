# Bug 669: crashing worker blocks job with bad file

State: fixed

Class: hang

Found in release 2.0 by the model tester "core-leads".

## Symptom

One worker in a crash loop blocked a job with an unreadable or removed file for as long as the loop lasted.

## Cause

A task that has failed on all present workers waits for one that left within 30 s. A worker that dies at the task never counted as having failed it, so each departure renewed the wait.

## Fix

A task no longer waits for a worker that has lost 3 attempts of it. Counting departures per worker instead was rejected: two ordinary restarts of the only host that can read a file would have omitted that file.

## Cost

If the only worker that can read a file dies three times during its map, the file counts as unreadable. A worker that keeps dying before it gets the task still renews the wait.

## Tests

- `tests/reproductions/core-leads/bug_669_crashing_worker_blocks_job_with_bad_file.py`
