# Bug 21: `sort` attaches to a `sort` on another S3 store

State: fixed

Found by the model testers "coordinator" (find 10) and "storage" (find 14), on 2b3457f.

## Symptom

Two `sort` commands wrote one `s3://` URL on two endpoints. Both exited 0, and one store had no
output.

## Cause

The work directory, and so its lock, was named after the URL alone.

## Fix

A `sort` that has followed another one reports success only if it can read that job's manifest
itself. Otherwise it takes the lock and runs its own job, so sorts to one URL on two stores run one
after the other.

The first fix also named the work directory after the endpoint, and was undone. The model tester
"identity" (find 4) showed that an interrupted `sort` then started from zero after an upgrade, or
through another name of its store.

## Cost

One read of the manifest by a `sort` that follows another.

## Tests

`test_sorts_to_one_url_on_two_stores_are_separate`: the second store stayed empty before the fix.
Both original scripts pass.

`test_interrupted_sort_resumes_through_another_name_of_its_store` got a new job after the first fix.
