# Bug 524: year placeholder joins partitions of two years

State: open

Class: wrong answer

Cause: Series and order of partitions

Known issue: `{year}` beside `{partition}` is ignored, so equal names of two years become one partition with status 0.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_524_year_placeholder_joins_partitions_of_two_years.py`
