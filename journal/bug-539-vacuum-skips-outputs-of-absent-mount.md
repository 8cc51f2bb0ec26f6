# Bug 539: vacuum skips outputs of absent mount

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "storage".

## Symptom

`vacuum` logs the outputs of an absent mount as deleted, so their withdrawn records stay on the disk for good.

## Cause

An absent manifest counted as a finished deletion, and `DELETED` was final.

## Fix

On a file system, each vacuum looks at the deleted paths again, and deletes an output there that has the released job id and commit time.

## Cost

One `access` for each output that was ever vacuumed. The vacuum without the mount still prints `deleted`.

## Tests

- `tests/reproductions/storage/bug_539_vacuum_skips_outputs_of_absent_mount.py`
- `test_vacuum_deletes_a_returned_output_but_not_another_one_at_its_path` in `tests/datasets/test_stale_outputs.py`
