# Bug 524: year placeholder joins partitions of two years

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

`{year}` beside `{partition}` is ignored, so equal names of two years become one partition with status 0.

## Cause

The key was only the `{partition}`, and dropped the matched year.

## Fix

A new input is refused if its key lacks the year, month or day beside it, unless the key has a full date.

## Cost

A template that joins years on purpose needs `*` for `{year}`.

## Tests

- `tests/reproductions/dataset-leads/bug_524_year_placeholder_joins_partitions_of_two_years.py`
- `test_name_without_its_year_is_refused_until_the_years_are_joined`
