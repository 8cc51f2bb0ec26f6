# Bug 546: strict read ignores rejected records

State: open

Class: wrong answer

Cause: Completeness of a dataset's partitions

Known issue: `read --strict` accepts an output that lacks the records that `--max-bad-records` rejected, and a merge drops their trace.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_546_strict_read_ignores_rejected_records.py`
