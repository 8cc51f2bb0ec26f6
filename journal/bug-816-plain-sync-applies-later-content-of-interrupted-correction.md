# Bug 816: plain sync applies later content of interrupted correction

State: open

Class: loss

Cause: Interrupted corrections and withdrawals

Known issue: After a correction is interrupted, a sync without `--changed-files replace` replaces the records by any later content of that file, with status 0.

Found in release 2.0 by the model tester "core".

## Cause

`sync/partition_sync.cc` (`add_open_work`) turns on `replaces_changed_files` for any command that finds an open correction. The transaction names only the source to retract, not the content that was approved, so `has_same_work` takes any content at that URL. By the code, a failed correction does the same, for as long as its transaction stays open.

## Tests

- `tests/reproductions/history/bug_816_plain_sync_applies_later_content_of_interrupted_correction.py`
