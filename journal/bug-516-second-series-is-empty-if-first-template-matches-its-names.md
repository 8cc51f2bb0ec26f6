# Bug 516: second series is empty if first template matches its names

State: open

Class: wrong answer

Cause: Series and order of partitions

Known issue: If the first series' `--output` also matches the names of a second, the second has 0 records from its second night on, with status 0.

Found in release 2.0 by the model testers "datasets" and "operator".

## Tests

- `tests/reproductions/datasets/bug_516_second_series_is_empty_if_first_template_matches_its_names.py`
