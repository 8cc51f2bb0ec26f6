# Bug 800: declared move leaves pending entry at old URL

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "ledger-finds".

## Symptom

`move-input` leaves pending entries and acknowledgements at the old URL.

## Cause

A move translated only `omitted` entries.

## Fix

It translates every entry of an input, with its acknowledgement.

## Cost

A moved pending file is read once more.

## Tests

- `tests/reproductions/ledger-finds/bug_800_declared_move_leaves_pending_entry_at_old_url.py`
- `test_pending_entry_follows_a_declared_move` in `tests/datasets/test_dataset_declarations.py`
