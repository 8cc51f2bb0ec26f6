# Bug 560: late sorted output doubles its sources

State: open

Class: wrong answer

Cause: Checks before a dataset's commit

Known issue: A sorted output among a night's late files is not refused, so its sources are in the dataset twice with status 0.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_560_late_sorted_output_doubles_its_sources.py`
