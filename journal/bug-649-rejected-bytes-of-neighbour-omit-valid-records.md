# Bug 649: rejected bytes of neighbour omit valid records

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

A neighbour's rejected records use up a map's 4 MiB, so a file within all limits is omitted with a warning.

## Cause

The limit of 4 MiB of rejected records applied to a map's input, and made the file that reached it bad.

## Fix

It applies to each file. A map whose files exceed it only together is halved.

## Cost

A raw file that several maps share now has that limit too. See `continued-jobs-equal-new-ones.md`.

## Tests

- `tests/reproductions/dataset-leads/bug_649_rejected_bytes_of_neighbour_omit_valid_records.py`
- `tests/integration/test_plan_independence.py`
