# Bug 564: sync ignores unreadable output

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "storage".

## Symptom

If a live output gives EIO, the nightly command ends with status 0 and the dataset is `complete`, while each read of the root fails.

## Cause

The check recorded only `kDataLoss`, and a lasting EIO or `EUCLEAN` is `kInternal`.

## Fix

Both count as damage: exit status 1 and a `damaged` entry.

## Cost

None. For its first 30 s, an EIO is still an unknown outcome.

## Tests

- `tests/reproductions/storage/bug_564_sync_ignores_unreadable_output.py`
