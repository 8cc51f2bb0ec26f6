# Bug 800: declared move leaves pending entry at old URL

State: open

Class: broken promise

Cause: Recorded options of a partition

Known issue: `move-input` leaves pending entries and acknowledgements at the old URL.

Found in release 2.0 by the model tester "ledger-finds".

## Tests

- `tests/reproductions/ledger-finds/bug_800_declared_move_leaves_pending_entry_at_old_url.py`
