# Bug 562: nightly with undated input breaks root reads

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "user".

## Symptom

With an undated input, the nightly command sorts a leftover file again with status 0, and reads of the root are then refused.

## Cause

A partition of the nightly command with an undated input compared its files with no other partition, while readers do.

## Fix

It compares them. An equal file is pending and no alias, since it may be yesterday's file as well as a part of a full copy.

## Cost

A leftover file needs an acknowledgement each night. Full copies need `--identity-scope partition`.

## Tests

- `tests/reproductions/user/bug_562_nightly_with_undated_input_breaks_root_reads.py`
