# Bug 542: dataset glob selects other partitions

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "clients".

## Symptom

A glob such as `ROOT/2027-*-1*` also matches the late and compacted outputs of other nights, and returns their records under `--strict`.

## Cause

A glob was matched against the path of each output too, and `-late-1` or `-revision-1` extends a name.

## Fix

A glob matches partition names only. A job refuses a glob that reaches only outputs of a dataset.

## Cost

`ROOT/*-late-*` selects nothing; name those outputs.

## Tests

- `tests/reproductions/clients/bug_542_dataset_glob_selects_other_partitions.py`
- `test_job_refuses_a_glob_that_matches_only_outputs` in `tests/datasets/test_dataset_selection.py`
