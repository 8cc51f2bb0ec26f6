# Bug 555: replaced log entry is not detected

State: open

Class: loss

Cause: Replaced conditional writes

Known issue: If the newest log entry is replaced by a competing one, its confirmed change is gone and `read --strict` passes, since receipts have no checksum.

It is what release 2.0 left of [bug 57](bug-057-store-ignores-condition.md), as a model tester's review of the journal found.

## Tests

- `tests/reproductions/known/bug_555_replaced_log_entry_is_not_detected.py`
