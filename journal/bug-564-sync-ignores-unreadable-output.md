# Bug 564: sync ignores unreadable output

State: open

Class: wrong answer

Cause: Checks of live outputs

Known issue: If a live output gives EIO, the nightly command ends with status 0 and the dataset is `complete`, while each read of the root fails.

Found in release 2.0 by the model tester "storage".

## Tests

- `tests/reproductions/storage/bug_564_sync_ignores_unreadable_output.py`
