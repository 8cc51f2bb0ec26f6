# Bug 619: second read after data loss is empty

State: open

Class: wrong answer

Cause: Arrow readers in Python

Known issue: After a `DataLossError`, a second `read_all()` on the same reader returns an empty table.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_619_second_read_after_data_loss_is_empty.py`
