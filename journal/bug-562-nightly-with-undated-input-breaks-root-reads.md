# Bug 562: nightly with undated input breaks root reads

State: open

Class: broken promise

Cause: Checks before a dataset's commit

Known issue: With an undated input, the nightly command sorts a leftover file again with status 0, and reads of the root are then refused.

Found in release 2.0 by the model tester "user".

## Tests

- `tests/reproductions/user/bug_562_nightly_with_undated_input_breaks_root_reads.py`
