# Bug 645: sync writes outside the root for edited job id

State: open

Class: security

Cause: Unchecked text in paths and messages

Known issue: An adopted manifest of release 1.0 with `..` in its `job_id` makes the next sync create a file outside the root.

Found in release 2.0 by the model tester "guards".

## Tests

- `tests/reproductions/guards/bug_645_sync_writes_outside_the_root_for_edited_job_id.py`
