# Bug 769: removed copy is not listed

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "input".

## Symptom

With `--duplicate-files keep`, a copy that is deleted after its map is left out but not listed in `removed_sources`.

## Cause

Any equal file counted as the new name of a removed one, even one that the job already had.

## Fix

With `--duplicate-files keep`, the job records the copies that it has when it drops a file, and each removed file needs a new name of its own.

## Cost

A file that is renamed and then renamed back between submissions is listed.

## Tests

- `tests/reproductions/input/bug_769_removed_copy_is_not_listed.py`
