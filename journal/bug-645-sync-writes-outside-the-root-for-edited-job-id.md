# Bug 645: sync writes outside the root for edited job id

State: fixed

Class: security

Found in release 2.0 by the model tester "guards".

## Symptom

An adopted manifest of release 1.0 with `..` in its `job_id` makes the next sync create a file outside the root.

## Cause

`validate_manifest` did not check `job_id`, which becomes a part of file names.

## Fix

A manifest whose `job_id` has a slash or a NUL byte is invalid.

## Cost

None.

## Tests

- `tests/reproductions/guards/bug_645_sync_writes_outside_the_root_for_edited_job_id.py`
