# Bug 968: store that ignores conditions loses confirmed entry

State: open

Class: loss

Cause: Stores that ignore conditional writes

Known issue: On a store that ignores `If-None-Match` at times, a delayed write can replace a confirmed entry of a dataset's log, which then gives an error, or a manifest whose publisher could not abort other uploads.

A model reviewer listed it as the remainder of [bug 555](bug-555-replaced-log-entry-is-not-detected.md) and [bug 584](bug-584-delayed-put-replaces-manifest-or-segment.md). No fix was attempted.

## What is left to try

Write each log entry again under a name with its checksum, as the state log does for commands. A replaced entry would then be recoverable, although two confirmed entries of one version still need an operator.

## Tests

- `test_confirmed_expiry_survives_a_competing_entry_of_the_log` in `tests/known_bugs/test_known_datasets.py`
- `ReceiptShowsThatTheNewestEntryWasReplaced` in `src/dataset/log_test.cc` shows the error.
