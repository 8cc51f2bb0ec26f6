# Bug 528: withdrawal lists the reused input of a later night

State: fixed

Class: loss

Found in release 2.0 by the model tester "datasets".

## Symptom

A withdrawal from an earlier night lists a later night's undated input, which gives false pending files, or with `--changed-files replace` swaps the earlier night's records for the later one's.

## Cause

The withdrawal gave an input to a newer partition only if both shared sources.

## Fix

It uses `list_foreign_inputs`, as a sync does.

## Cost

None.

## Tests

- `tests/reproductions/datasets/bug_528_withdrawal_lists_the_reused_input_of_a_later_night.py`
- `input_owner_test.cc`
