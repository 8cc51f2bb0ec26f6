# Bug 526: unpadded month forgets separate inputs

State: open

Class: broken promise

Cause: Series and order of partitions

Known issue: With `{-month}`, two inputs that September named together are `ambiguous` in October, with status 4.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_526_unpadded_month_forgets_separate_inputs.py`
