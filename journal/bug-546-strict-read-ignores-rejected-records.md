# Bug 546: strict read ignores rejected records

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

`read --strict` accepts an output that lacks the records that `--max-bad-records` rejected, and a merge drops their trace.

## Cause

`get_manifest_warnings` ignored `rejected`.

## Fix

It warns, and a merge inherits that warning in `input_warning`.

## Cost

`--strict` fails on such an output. A merge by release 2.0 has lost the trace.

## Tests

- `tests/reproductions/dataset-leads/bug_546_strict_read_ignores_rejected_records.py`
