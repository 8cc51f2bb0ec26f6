# Bug 21: `sort` attaches to a `sort` on another S3 store

State: fixed

Found by the model testers "coordinator" (find 10) and "storage" (find 14), on 2b3457f.

## Symptom

Two `sort` commands wrote one `s3://` URL on two endpoints. Both exited 0, and one store had no
output.

## Cause

The work directory, and so its lock, was named after the URL alone.

## Fix

The name also covers a custom endpoint. A `sort` that has followed another one reports success only
if it can read that job's manifest itself, and otherwise runs its own job: some stores give each
tenant its own bucket names. No test covers that second check, since MinIO has no such tenants.

## Cost

An unfinished `sort` of an earlier release on a custom endpoint is not resumed; the changelog has
the upgrade step.

## Tests

`test_sorts_to_one_url_on_two_stores_are_separate`: the second store stayed empty before the fix.
Both original scripts pass.
