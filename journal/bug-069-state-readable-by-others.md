# Bug 69: every local user can read sort keys in the state log

State: fixed

Found by the model tester "storage" (find 11), on 2b3457f.

## Symptom

Under umask 022, segments with two keys of each range had mode 0644.

## Cause

They were created with mode 0666.

## Fix

`create_if_absent` uses mode 0600 outside staging directories. The first attempt used it everywhere, which would have published checksum files that readers cannot open. Earlier segments with keys disappear at the next snapshot.

## Cost

A backup needs the coordinator's user or root.

## Tests

`test_only_the_owner_can_read_the_state_log` finds mode 0644 on 2b3457f, and also checks the output's modes. `storage/state_readable_by_others.py` passes.
