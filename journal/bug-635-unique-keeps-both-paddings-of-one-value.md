# Bug 635: unique keeps both paddings of one value

State: open

Class: wrong answer

Cause: Deduplication

Known issue: `--unique` keeps a value twice if it is padded with spaces and with NUL bytes, although `read --key` takes both for one.

Found in release 2.0 by the model tester "dataset-leads".

## Tests

- `tests/reproductions/dataset-leads/bug_635_unique_keeps_both_paddings_of_one_value.py`
