# Bug 739: export refuses absent key field

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "design".

## Symptom

`dataset export` fails, and blames `--key`, if no record has an optional key field and one exceeds 128 KiB.

## Cause

The check for an absent key field exempted a job with external runs, which is a choice of the plan.

## Fix

It exempts a job that reads an output sorted by its key, merged or mapped.

## Cost

One member of an input file in the state.

## Tests

- `tests/reproductions/design/bug_739_export_refuses_absent_key_field.py`
- `tests/integration/test_plan_independence.py`
