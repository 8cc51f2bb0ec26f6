# Bug 567: reordering correction is ignored by keep last

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

A correction that only reorders records is ignored, so `--keep last` returns the former last one.

## Cause

Equality ignored the order of records, also at the file's own URL.

## Fix

With `--stable`, a file of the same size whose `ordered_checksum` differs from that of its own last row is `changed`.

## Cost

A depot that exports the same records in another order under the same name gets a pending file. A copy under another name is still an alias.

## Tests

- `tests/reproductions/dataset-leads/bug_567_reordering_correction_is_ignored_by_keep_last.py`
