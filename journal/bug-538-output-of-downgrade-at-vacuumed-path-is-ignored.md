# Bug 538: output of downgrade at vacuumed path is ignored

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "operator".

## Symptom

An output that 1.3 writes at a vacuumed path during a downgrade is neither adopted nor reported, so its records are missing with status 0.

## Cause

The search for unlogged outputs skipped every path that the log had ever had.

## Fix

It skips no deleted path. Readers report another job's output there, and a sync refuses it and names the step. It cannot be adopted, because release 2.0 would refuse a log that reuses a path.

## Cost

Each sync of that dataset exits with 2 until the output is moved.

## Tests

- `tests/reproductions/operator/bug_538_output_of_downgrade_at_vacuumed_path_is_ignored.py`
- `test_vacuum_deletes_a_returned_output_but_not_another_one_at_its_path` in `tests/datasets/test_stale_outputs.py`
