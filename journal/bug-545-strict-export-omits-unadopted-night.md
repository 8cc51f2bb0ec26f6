# Bug 545: strict export omits unadopted night

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "clients".

## Symptom

`dataset export --strict` succeeds without a night that is not adopted yet.

## Cause

Three callers each assembled the warnings, and the export's left out unlogged outputs.

## Fix

`OutputSelection::list_warnings` returns the one list, with them.

## Cost

An export lists the root once.

## Tests

- `tests/reproductions/clients/bug_545_strict_export_omits_unadopted_night.py`
- `test_every_consumer_learns_of_an_omitted_partition` in `tests/datasets/test_dataset_selection.py`
