# Bug 710: text needs more scratch than documented

State: open

Class: broken promise

Cause: Scratch capacity

Known issue: Text whose key is a large part of the record needs up to twice the documented scratch, and fails with `scratch_exhausted` without any fault.

Found in release 2.0 by the model tester "datapath".

## Tests

- `tests/reproductions/datapath/bug_710_text_needs_more_scratch_than_documented.py`
