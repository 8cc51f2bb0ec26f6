# Bug 516: second series is empty if first template matches its names

State: fixed

Class: wrong answer

Found in release 2.0 by the model testers "datasets" and "operator".

## Symptom

If the first series' `--output` also matches the names of a second, the second has 0 records from its second night on, with status 0.

## Cause

`{partition}` matched the other series' names, and the new night took the series of the last name.

## Fix

A partition belongs to a command only if `--output` formats its recorded key to its name. See [the decision](partition-keys-and-series.md).

## Cost

The log records a key and a template for each partition.

## Tests

- `tests/reproductions/datasets/bug_516_second_series_is_empty_if_first_template_matches_its_names.py`
- `test_series_with_another_key_or_input_gets_all_its_records`
